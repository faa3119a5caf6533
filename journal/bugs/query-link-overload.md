# Goodput falls in an overload of the query nodes' links

**Found by** our own runs with [thin query links](../queue-delay-limit.md#thin-query-links). No write is lost, and no answer is wrong.

**Symptom.** At twice the links' capacity, goodput falls below 90% of it, rows take seconds to be findable, and the lag outlasts the overload by more than 5 s.

**Cause, in part.** A shard whose best replica lags by 1 s leaves the proposal window, so its group's queue is committed at once. The lag then grows, and the log refuses parts of requests.

**Failed attempt.** Variants of the log, in the simulated scenario at a quarter of the production load. Goodput can exceed 1, because the log waits only for a shard's best replica.

| Variant | Seeds | Goodput under 0.90 | Lowest goodput | Longest lag | All targets met |
|---|---|---|---|---|---|
| Unchanged | 20 | 8 | 0.75 | 7.7 s | 1 |
| A: a shard stays in the window while a replica reports | 20 | 2 | 0.83 | 3.6 s | 4 |
| It leaves only after 1 s without progress | 20 | 3 | 0.83 | 4.7 s | 4 |
| B: the window of unapplied bytes does not grow with the queue | 6 | 1 | 0.84 | 5.8 s | 0 |
| A and B | 6 | 1 | Just under 0.90 | 3.6 s | 2 |
| No refusal for query lag | 6 | 0 | 1.38 | 22 s | 0 |
| A without that refusal | 6 | 1 | 0.83 | 3.6 s | 2 |
| A with a fixed window of 384 KiB for unapplied bytes | 6 | 3 | 0.87 | 2.4 s | 1 |

None meets the targets, and none was kept. A is the best, but it lets one stuck shard stop its whole group, deletes included, and a slow one does that in the variant with progress.
On real nodes, keeping a shard in the window for 3 s had lowered goodput to 41-44%. These variants did not run there.

**Test.** `TestKnownInstabilities/overload on slow query links`, an expected failure.
