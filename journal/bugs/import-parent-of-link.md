# `..` after a symbolic link skipped import's checks

**Found by** an independent test of the connectors (model-run). d25c06e has it.

**Symptom.** From a working directory that was a link, `../delta/*.parquet` imported the files of a Delta table, and a valid `../daily` failed. `link/../daily` could read another directory's files.

**Cause.** Import joined `..` lexically, while the kernel follows the link first.

**Fix.** Where the two differ, the input is resolved up to its last `..`.

**Test.** `TestParentOfASymbolicLinkIsThatOfItsTarget`.
