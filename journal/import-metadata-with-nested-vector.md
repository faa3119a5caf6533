# A manifest with a nested `vector` stops an import

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** Import refuses a JSON Lines directory whose metadata file has a `key` and a nested `vector` list; d25c06e read it. Select the data files with a glob.

**Cause.** `containsVector` matches at any depth, because it also reads invalid JSON.

**Status: open.** No fix was built. A narrower match risks skipping an invalid data file as metadata.

**Test.** `TestMetadataWithANestedVectorIsSkipped` is expected to fail.
