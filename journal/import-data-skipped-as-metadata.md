# A data file with an invalid first row was skipped as metadata

**Found by** an independent test of the connectors (model-run).

**Symptom.** The first row of `new-york-state.json` had no vector. Its other 999 rows were omitted, with a notice and exit status 0.

**Cause.** A file with a metadata name counted as holding no row if its first JSON value had no vector.

**Fix.** Among JSON inputs, such a file is also data if a vector occurs later in it, and either that value has the key column or the file is not exactly one JSON value.
The import then stops at the invalid row. A README may still quote a row.

**Failed attempt.** Taking a key alone for a row [refused manifests](import-metadata-with-keys.md).

**Test.** `TestInvalidDataFileIsNotSkippedAsMetadata`.

**Cost.** A JSON metadata file is read up to three times. A file with a metadata name and no vector at all is still skipped, with the notice.
