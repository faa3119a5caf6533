# A resumed import skipped rows that were no longer stored

**Found by** an independent test of the clients and connectors (model-run).

**Symptom.** An import stopped in its second file. After each of three steps, repeating it succeeded with wrong or missing rows of the first file.

**Cause.** A checkpoint was trusted whenever the earlier files were unchanged.

| Step | Fix |
|---|---|
| The second file had overwritten keys of the first, and was replaced | The checkpoint has a checksum of that file's written keys. If the new file begins with other keys, the import starts again. So it does after a change of any file with unacknowledged rows |
| The same inputs were imported with `--ignore-columns` | Imports of the same inputs and key prefix share one checkpoint |
| The collection was emptied | A resumption first [looks up its keys](import-partial-sample.md) |

**Limits.** Rows that other writers have overwritten stay, as if the import had run without an interruption.

**Tests.** `TestResumptionRewritesRowsThatAreNoLongerStored` and `TestResumptionUndoesUnacknowledgedRowsOfAReplacedFile`.

**Cost.** One checkpoint for each batch that reaches a new file, and more imports that start again. A resumption needs a query node, or `--skip-rows`.
