# A partition above a plain directory was dropped

**Found by** an independent test of the connectors (model-run).

**Symptom.** `licence=editorial/shoot-1/rows.jsonl` had the attribute `licence` when its dataset was imported, and lost it when it was imported alone.

**Cause.** The search for the dataset's root stopped at the first plain directory above the input.

**Fix.** The root is the parent of the highest partition directory that can [belong to the dataset](import-unrelated-ancestors.md). Type inference descends only into siblings with the same column, so that it does not list unrelated trees.

**Test.** `TestPartitionAboveAPlainDirectoryApplies`.

**Cost.** Such a directory now adds a column, with a notice; `--ignore-columns` skips it.
