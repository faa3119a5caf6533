# A data file with an invalid first row was skipped as metadata

**Found by** an independent test of the connectors (model-run).

**Symptom.** The first row of `new-york-state.json` had no vector. Its other 999 rows were omitted, with a notice and exit status 0.

**Cause.** A file with a metadata name counted as holding no row if its first JSON value had no vector.

**Fix.** Among JSON inputs, such a file is also data if a later row has a vector, or, outside a manifest, if a row has a key and nothing else.
The import then stops at the invalid row. A README may still quote a row.

**Failed attempt.** Taking a key alone for a row [refused manifests](import-metadata-with-keys.md).

**Test.** `TestInvalidDataFileIsNotSkippedAsMetadata`.

**Cost.** A JSON metadata file is read up to three times. A file with a metadata name whose rows have attributes but no vector is still skipped, with the notice.
