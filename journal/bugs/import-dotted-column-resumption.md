# An import without keys refused its own rows

**Found by** an independent test of the connectors (model-run).

**Symptom.** With a declared column `camera.make`, every repetition failed with "already has another row under the row index".

**Cause.** The file's dotted name was compared with the nested form that the gateway stores.

**Fix.** Both rows are nested by the declarations before the comparison.

**Test.** `TestRepeatedImportWithoutKeysRecognizesDottedColumns`. **Cost.** None.
