# A restore deleted temporary files in its source

**Found by** an independent test's reading of the code (model-run), and reproduced with a killed writer.

**Cause.** Each listing of a directory store removed abandoned temporary files, although restore promises only to read.

**Fix.** Only a process that has written to the store removes them.

**Test.** `TestOnlyTemporaryFilesOfDeadWritersAreRemoved`.
