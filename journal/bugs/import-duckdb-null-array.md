# A null array of DuckDB shifted the values of later rows

**Found by** an independent model-run test.

**Symptom.** After one NULL in an `INTEGER[2]` column, 995 of 999 imported rows had elements of other rows. The import then blamed the last row.

**Cause.** DuckDB writes a null array of size n as n levels. The Parquet library counts the extra ones as elements, although they have no values.

**Fix.** Each batch's null lists are made empty at every depth, which restores the offsets. A batch whose lists still exceed their values is refused before its first row.

**Tests.** `TestNullArrayOfDuckDBShiftsNoValue`.

**Cost.** One pass over the offsets of each list column.
