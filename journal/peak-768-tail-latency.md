# The write tail latency of peak-768 has grown since d25c06e

**Found by** the measurement of the cost of the fixes (model-run). Open, without a test.

**Symptom.** `veclog bench peak-768` on one machine with 32 cores and one disk, three alternating runs each:

| | d25c06e | 93a27c1 |
|---|---|---|
| Acknowledgement p99, ms | 79, 69, 244 | 1,170, 697, 286 |
| Findable p99, ms | 122, 110, 327 | 1,027, 680, 338 |
| Rows refused, and accepted on a retry | 0, 0, 0 | 8,713, 18,103, 0 |
| Seals | 2,268, 2,020, 2,210 | 1,553, 1,536, 1,536 |
| Mean disk write, ms | 0.6, 0.5, 0.7 | 1.1, 0.9, 0.8 |

No row was lost. Medians and CPU time did not grow.

**Cause.** Not measured. A guess is that the log requests fewer early seals, so that more shards reach their size limit together.
