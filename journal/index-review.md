# Independent review of the index

The index was read against its guarantees by someone who had not written it, and each suspicion became a test before it was fixed.
No wrong hit, data race, use after free or deadlock was found. Every fault was in the control around the lists. Times are from a shared machine.

## Faults

| Fault | Evidence | Fix | Rejected |
|---|---|---|---|
| Overwrites of one row looked like drift, because the imbalance counted dead entries | 4,000 rows, one key rewritten in a loop: 43 trainings in 3 minutes | A raw imbalance over the limit is confirmed on 8 sampled entries a list, resolved against views | Sampling only the large lists makes the result depend on the dead share. Sampling at every check costs an idle collection |
| A measurement on an emptied collection found that the lowest probe factor suffices | Recall 0.864 for a target of 0.95 after the rows returned | Below half of the codebook's rows, a measurement can only raise the factor | Measuring again on growth leaves a period of low recall. Skipping the measurement leaves a new codebook "building" |
| Each segment waited for its own 5 s timeout when index files stalled | 32 shards: no lists after 2 minutes. Now the whole test takes 17 s | After one timeout, the node encodes rows for 30 s | A shorter timeout still grows with the segments |
| The last pass of a background build read index files while it paused the log stream | Read in the code | That pass only encodes | |
| A failed reload of segments waited for the next handoff, which an idle shard never has, and kept its load error | Read in the code; now a test | The reload retries, and resumes | |
| Only unfiltered searches of the lists led to a new measurement, so a curve too low for the target kept searches exact until the next training | Read in the code | Every search counts | |
| All tied duplicates were sorted by key | 300,000 copies of the query at 70 dimensions: 420-830 ms, beside 55 ms for the exact search. Now 80-130 ms | Rescore in steps, and compare a tie with the last hit | A cap on the duplicates would break the guarantee for a row's own vector |

## Left as it is

- A search near many duplicates is linear in their number, as the exact search is.
- A collection that shrinks keeps its codebook and the memory of its lists.
- Up to 2% of the entries of an idle collection stay dead, so the codes of deleted rows can stay in a query node's memory.
- With `target_recall` 1 the lists are built although every search is exact, and those searches lack the exact search's codes.

## The simulation

The simulated shard has at most 64 rows, so every search of it alone would be exact. A static second shard of 240 rows makes searches
approximate, and gives ties across slots.

The mutation that removes the rescoring of own entries first survived, for two reasons. Equal entries have equal errors, so any margin above one
standard error rescores them all anyway; the simulation therefore also uses a probe factor of 0.25. And the three shared vectors
happened to have negative estimates of their own distance; they are now chosen for positive ones.

A sweep blocks on older searches, which one thread cannot simulate. Its step runs on a goroutine that can change nothing until the
held search ends, and the simulation waits for it at that point, so a seed still determines the run.

## Runs

| Run | Faults | Calls | Result |
|---|---|---|---|
| Audit with an index, 4 min, seed 7 | 297 | 166,334, of which 36,181 were approximate searches | No violation |
| `bench chaos-index`, 3 min, 2 query nodes, before the fixes | 211 | 181,800 writes, 9,000 searches | No violation; recall 0.979, worst 10 s 0.957 |
| The same for 4 min, 3 query nodes, cosine | 247 | 242,400 writes, 12,000 searches | No violation; recall 0.982, worst 10 s 0.958 |

The first version of the memory test sent 64 MB through an 8 MiB node and then required a write without retries. On two cores the log refused
it for query lag, although no lists had ever been built. The test now reads each batch back, fails on every other refusal, and also requires an eviction.
A second review added the log's counter of `index_memory` refusals, because a failure's message need not name every shard's reason.
Once retraining began at twofold growth, the test failed every time: a second set of lists reported its shortage before the first was evicted. It now waits for the eviction too.

## Second entries, extensions in place and plans

A later review read [second entries](index-second-entry.md), the relocation for [extensions](index-extensions.md) and [plans](search-plan.md) together. It found one fault.

**A planned search of all lists could miss the query's own row.** Such a scan takes the lists in the order of their numbers, and only the list at rank 0 is searched for the query's own entry.
A search without a plan has scanned 16 ordered lists by then, but a planned one had scanned none. The row was thus rescored only if its estimate was within the plan's bound.
A planned search now scans those 16 first. The test of own rows "at any extent" had covered only a plan of one list.

| Run, with second entries forced on, three query nodes and five shared cores | Result |
|---|---|
| `bench chaos-index`, 150 s, before the fix | No violation, but little evidence: after the first drop no training finished, and only 1,094 of 7,500 searches used the index |
| The same for 200 s without drops, with faults on query and flush nodes only | No violation in 14,624 indexed searches, through 3 extensions. Recall 0.997, worst 10 s 0.992. 1,314 searches failed, around three kills of all query nodes |

The audit of a rolling upgrade has no index. `TestRollingUpgradeOfAnIndex` now restores a codebook with second entries into 0daf24f, and searches after each node's upgrade. It passed unchanged.

These were read in the code, and left:

- Until the lists are settled, a result depends on how many rows have moved. Mirrors can then differ, and the model test compares with rebuilt lists only afterwards.
- The map of the recently moved rows is outside the memory limit. It has an element for each of them until the lists are settled.
- Replacing an extension waits for every shard that has rows in it and no replica, and no sweep runs meanwhile.
