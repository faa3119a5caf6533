# Rows of 0daf24f were exported but not importable

**Found by** an independent test of backups and upgrades (model-run).

**Symptom.** That release stored an update of `exif.make` beside the nested value. Importing the export under the same declarations failed with "occurs twice". A nested dotted name failed too.

**Cause.** Export wrote stored forms that inserts now refuse.

**Fix.** For a collection with declarations, export nests such names, and keeps the value that filters read. Accepting both forms in import would guess for users' files.

**Test.** `TestExportOfLiteralDottedNamesImportsUnderTheSameDeclarations`.

**Cost.** The shadowed value is not exported. An earlier export with such rows must be made again.
