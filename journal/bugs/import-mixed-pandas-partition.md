# One pandas partition column got two types

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** The partitions 1.5, inf and 2.0 were stored as 1.5, `"inf"` and 2, and the import then blamed a concurrent writer.

**Cause.** The [fix for pandas' types](import-pandas-partition-types.md) chose between number and text for each value.

**Fix.** A float or decimal column holds numbers only if all directories of its level, and of all inputs, do.
That fix's rewriting of timestamp partitions is undone, because it would put two texts for one instant into an existing collection.

**Test.** `TestNumericPandasPartitionHasOneType`.

**Cost.** One `inf` makes a new column text, because an attribute cannot be infinite.
