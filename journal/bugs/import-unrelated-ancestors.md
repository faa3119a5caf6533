# Directories far above an input changed its rows

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** An export below `date=2026-01-01/photos/` gained `date` on import, and 1,000 rows without keys below `key=abc/output/` all replaced the row `abc`.

**Cause.** The [fix for partitions above a plain directory](import-partition-above-input.md) applied every ancestor with `=` in its name.

**Fix.** Such an outer directory does not apply to [an export](import-exported-file-gains-column.md); ending at any `_SUCCESS` [was too wide](import-partition-above-success-marker.md). Nor does it with a second `=` (`model=clip,lr=0.1`), as an undeclared attribute, as the vector or `attributes`, or as a key that `--key-column` does not select.

**Test.** `TestUnrelatedAncestorIsNoPartition` and `TestOuterPartitionAppliesUnlessUndeclared`.

**Cost.** `run=7/output/a.jsonl` cannot be told from `licence=editorial/shoot/a.jsonl`, so it still adds a column, which a notice names. Undoing the fix would instead drop `licence` silently.
