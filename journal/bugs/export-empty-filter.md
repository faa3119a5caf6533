# An empty `--filter` exported every row

**Found by** an independent test's reading of the code (model-run).

**Symptom.** With an unset variable, an export that was meant for one contributor held the whole collection.

**Cause.** The API takes an empty filter for none.

**Fix.** Export refuses it. The read commands keep the API's meaning, because scripts can rely on it and they leave no file.

**Test.** `TestExportRefusesAnEmptyFilter`.
