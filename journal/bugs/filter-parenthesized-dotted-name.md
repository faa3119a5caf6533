# A dotted name in parentheses gave a syntax error about another text

**Found by** an independent test of the clients (model-run), with generated filters.

**Symptom.** With declarations, `attributes[("camera.make")] == "a"` was refused with a syntax error in `attributes[("camera"]["make")]`.

**Cause.** Binding replaces a dotted name with one subscript for each part, and assumed that the brackets enclose it directly.

**Fix.** Like other uses that binding cannot edit, it is refused with the advice to write `attributes.camera.make`. No filter that was valid changes.

**Test.** `TestDeclarationsAreChecked` has that case, which failed before the fix.
