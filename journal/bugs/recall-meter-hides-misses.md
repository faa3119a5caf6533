# The recall meter hid or ignored the misses of four kinds of search

**Found by** an independent model-run test, on an index that [missed a few short rows](recall-of-short-rows.md). The target was 0.95, and the effort never rose.

| Searches | Cause | Fix | True, reported before | After |
|---|---|---|---|---|
| A `top_k` of 200 | The recall of all 200 hits hid the misses among the 10 nearest | The report is the recall of the 10 nearest. The effort follows both | 0.76, 0.966 | Corrected to 0.98 |
| `rank_by`, hybrid | They were not sampled | The meter samples their ranking by distance | 0.82, 0.996 | Corrected to 0.99 |
| Missed rows with busy counters | A neighbor that was written after the answer counted only if it was a hit | The repeated answer lies between two exact searches, and a row that both return counts | 0.86, 0.997 | 0.901, 0.922 during the correction |
| An own target beside an index target of 1 | The weight of such a sample was 0 | Each range of targets has its own samples and effort, and no weight | 0.72, reported correctly | Corrected to 0.97 |

The last column has one run of each original case, **before the engine was fixed**, so that the miss was still there. [Classes of searches](../recall-classes.md) has the alternatives.

**Cost.** A sample now needs a second exact search if any of its neighbors was written, where a changed hit was needed before. Beside inserts, that can halve the rate of samples with many hits.
Each class takes its own turn, so an application with several classes gets fewer samples of each. The meter's share of the CPU is unchanged.
Choosing the effort of a search and counting it takes 360-500 ns instead of 160-170, in three alternating runs on a loaded machine.

**Tests.** `TestMissesAreReportedAndCorrectedInEveryClass`, `TestFrequentSearchesOfAnotherClassDoNotHideAMiss`, `TestEffortFollowsTheRecallOfCallersThatChangeTheirHits` and `TestRecallOfRerankedSearchesIsMeasured`.
They take their misses from a model or a low target, and none from a fault of the engine.
`TestMeasuredRecallDescribesTheSearchesOfAllGateways` and `bench recall` compared the report with the recall of all hits, and now compare it with that of the 10 nearest, at the same tolerance.
