# A refused read ended an import

**Found by** an independent test's reading of the code (model-run), and reproduced with a mock.

**Symptom.** Overload ended an import without keys, or with a partition column.

**Cause.** Only inserts outlasted an overload, not the lookups of keys and types.

**Fix.** Every call of an import does.

**Test.** `TestImportOutlastsRefusedReads`.
