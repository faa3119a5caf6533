# A manifest with a nested `vector` stopped an import

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** Import refused a JSON Lines directory whose metadata file had a `key` and a nested `vector` list; d25c06e read it.

**Cause.** `containsVector` searched the text at any depth, because it also had to read invalid JSON.

**Fix.** Valid JSON is parsed, and a vector counts only where a row can be: in an outermost object or an element of a list. The text search remains for invalid JSON.

**Test.** `TestMetadataWithANestedVectorIsSkipped`.
