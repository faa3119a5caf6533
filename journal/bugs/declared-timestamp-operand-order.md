# Equality with a declared timestamp depended on the order of its operands

**Found by** an independent test of search (model-run), on d25c06e.

**Symptom.** `attributes.claimed != attributes.taken` omitted a row whose `claimed` was `"unknown"`, although the swapped form matched it. A declared timestamp behind `?:` or a computed name was compared as text.

**Cause.** Binding put the first operand inside `timestamp()` even if only the second was known to be a time, and `timestamp("unknown")` is an evaluation error. The checker also lost the declaration of an object behind `?:`.

**Fix.** Only an operand that is certain to be a time is converted; a list of timestamps is converted with `map`. Swapping the operands was not enough: `timestamp(x) != key` fails the type checker, so the conversion is wrapped in `dyn`. Comparisons with constants keep their direct form.
Where no operand can be converted, or the declaration depends on the row, the filter is now refused, and the error asks for an explicit `timestamp()`.

**Test.** `TestEqualityWithDeclaredTimestampIsSymmetric`, `TestAmbiguousTimeEqualityIsRefused`. A list that mixed `timestamp()` and time text lost what was known about the text, so a loop over it was refused: `TestLoopOverTimestampsAndTimeTextIsAccepted`.
