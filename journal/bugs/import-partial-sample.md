# One stored sample key kept a stale checkpoint

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** A collection was emptied after an interrupted import, and some of that import's rows were stored again. The repetition succeeded with 11 of 1,001 rows.

**Cause.** It continued if any [sample key](import-refilled-collection.md) was stored.

**Fix.** It looks up the key of every row that it would skip, and continues at the first that is missing. Writing only the missing rows would need all their keys in memory, because a later row of such a key must be written too.
A row that was deleted on purpose therefore returns, as with any new import of that file. The import names the key, and `--skip-rows N` leaves it deleted.

**Failed attempts.** Seconds for 200,000 written rows of 768 dimensions in Parquet, whose import took 3 to 5 s. Three runs each, at a load average of about 100:

| Resumption | One file | Eight files |
|---|---|---|
| d25c06e, without a lookup | 3.4, 3.1, 3.3 | 0.4, 0.5, 0.5 |
| A plain `Get` | 7.1, 7.2, 6.9 | Not run |
| With the new `omit_vectors`; we had wrongly blamed the responses alone | 7.8, 8.1, 8.2 | 3.0, 2.6, 2.1 |
| Also decoding only the key column, as now | 4.3, 3.7, 4.5 | 0.9, 0.9, 0.9 |

**Tests.** `TestResumptionRewritesRowsIfOnlyOneSampleKeyIsStored`, `TestResumptionContinuesAtTheFirstDeletedKey` and `TestResumedImportContinuesAtADeletedKey`.

**Cost.** The last row of that table. Other formats are decoded whole, and objects are downloaded again. An import with a pipe among its inputs starts again.
