# A second interruption forgot unacknowledged rows

**Found by** a reading of the code in an independent test of the import and export fixes (model-run).

**Symptom.** A file's unacknowledged row had replaced that of an earlier file. After a second, earlier interruption and a change of that file, the import succeeded and the row stayed.

**Cause.** A resumed import began with no record of the files that its predecessor had sent.

**Fix.** It keeps that record until it has passed those files.

**Test.** `TestResumptionRemembersTheFilesThatItsPredecessorSent`. Its first version passed without the fix, because the last batch was canceled before it was sent; the test now waits for it.

**Cost.** More imports start again after a file has changed.
