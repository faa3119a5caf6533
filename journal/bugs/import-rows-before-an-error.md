# A repeated import without keys omitted the rows before an invalid one

**Found by** an independent test of the connectors (model-run).

**Symptom.** It named line 8, but had not written lines 4 to 7.

**Cause.** The comparison with stored rows reads the whole input first, and returned its error. So did the count before it, for a corrupt later file.

**Fix.** The check covers the readable rows and leaves the error to the import, whose conditional writes protect any later key.

**Test.** `TestRepeatedImportWithoutKeysWritesTheRowsBeforeAnError`. **Cost.** None.
