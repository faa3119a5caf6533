# A long attribute name stopped retraining

**Found by** an independent test of searches (model-run). After one filter with a name of almost 1.5 MiB, a tripled collection never retrained.

**Cause.** Query nodes stored the names of their signature columns in the index's record, in which no training request fitted any more.

**Fix.** Every update of the record drops names over 1 KiB, including those stored earlier. A name beyond the attribute limit of a row gets no column.
A column's lookup ends at once if its name is longer than the row, so a `group_by` of many dots is not split for every row.

**Tests.** `TestLongSignatureNamesBlockNoUpdateOfAnIndex`, `TestNameThatNoRowCanHaveGetsNoSignatureColumn`.

**Cost.** After a restart, the column of a name over 1 KiB is built at its first use.
