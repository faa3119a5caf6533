# `s3://BUCKET/data/` imported the object `data`

**Found by** an independent test's reading of the code (model-run), and reproduced on a mock.

**Symptom.** If a bucket had both, import read the object instead of the files below the prefix.

**Cause.** The final slash was removed before the lookup.

**Fix.** A final slash, and the directory of a glob, select the prefix.

**Test.** `TestFinalSlashSelectsAPrefixBesideAnObject`.
