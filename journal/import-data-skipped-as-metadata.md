# A data file with an invalid first row was skipped as metadata

**Found by** an independent test of the connectors (model-run).

**Symptom.** The first row of `new-york-state.json` had no vector. Its other 999 rows were omitted, with a notice and exit status 0.

**Cause.** A file with a metadata name counted as holding no row if its first JSON value had no vector.

**Fix.** Among JSON inputs, such a file is also data if that value has the key column, or if the file is not exactly one JSON value and names the key or vector column anywhere.
The import then stops at the invalid row. A README may still quote a row.

**Option not taken.** Taking any `key` member for a row would refuse manifests of the form `{"files": [{"key": ...}]}`.

**Test.** `TestInvalidDataFileIsNotSkippedAsMetadata`.

**Cost.** A JSON metadata file is read up to three times. One with a top-level `key` now stops the import; a glob can exclude it.
