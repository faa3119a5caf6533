# One NaN turned a partition column into text

**Found by** an independent test of the connectors (model-run).

**Symptom.** `rating=3.5`, `rating=4.5` and `rating=nan` were stored as strings, so `attributes.rating >= 4` matched nothing. With Polars, whose files keep the column, the import blamed a concurrent writer.

**Cause.** `nan` counted as text. The directory's value also filled in wherever a row lacked the attribute, even if the file had the column.

**Fix.** `nan` is absent in a column that holds numbers, by its siblings, its declaration, a stored row or pandas' metadata. Otherwise it stays text, as in `language=nan`. The readers apply a partition only if the file, or the JSON object, lacks the column.

**Tests.** `TestNaNPartitionIsAbsentAmongNumbers` and `TestNullColumnTakesPrecedenceOverAPartition`. **Cost.** None.
