# `batch10` was imported before `batch9a`

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** A repeated key kept the row of `batch9b.jsonl` instead of that of `batch10.jsonl`.

**Cause.** The [fix for Polars' parts](import-part-order.md) took all names of one hexadecimal width for hexadecimal numbers.

**Fix.** Only Polars' own names, and padded counters from 0 or 1 without a gap, leave natural order.

**Test.** `TestOnlyHexadecimalCountersLeaveNaturalOrder`.

**Cost.** Another writer's hexadecimal counter with a gap is read in natural order.
