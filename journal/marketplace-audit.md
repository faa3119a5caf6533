# The audit of a marketplace load

## Problem

The [earlier audit](audit.md) has 1,000 keys of one topic, so it never reached the filter planner's choices, codebook extensions, entry codes, skipped ties, or a queue of searches.
No history had more than a few log groups either. A model that had written none of the server made this check, from the manual. It read the planner to choose the sizes and filters.

## What is promised

| Promise | Source | Checked by |
|---|---|---|
| An acknowledged write is never lost, reordered or applied twice; a refused one is never written | Brief, P1, P5 | The rebuilt log of all three audits, and a final scan with vectors |
| A read includes its token, every write older than 1 s, and if strong every acknowledged one | Brief, P2 | The same rules for positions, on every kind of read |
| Each key once, in its latest version | Brief, P3 | Every hit and row equals its record at the response's token |
| Flushed rows are in the store; no sealed row is uploaded again | Brief, P4 | `TestGuaranteesUnderFaults` for the first. Only its author's test for the second |
| Overload refuses retryably, and makes no answer wrong | Brief, P5 | The saturated runs below, and the earlier overload run |
| A hit passes its filter and has its exact distance; `top_k` hits if that many match; exact below 128 matches | Guarantees | Every search, with distances within 5e-6 |
| An exact search returns the nearest rows, also with `group_by` and pages | Guarantees | Every search with `exact` or up to 2,000 matches, and a sample of the others |
| A row's own vector finds it, through any filter that it passes | Guarantees | Every such search |
| The mean recall reaches 0.95, also with filters, shoots and new topics | Integrating | At least 0.93 in a sample, and 0.85 for each kind with 2,000 neighbors |
| Keyword matches never lag; hits descend by BM25, and ties ascend by key | Text search | The order that holds under any statistics, and scores within a factor of 1.25 of the true ones |
| A hybrid score is the sum of 1 / (60 + rank) | Text search | With one word, whose ranks do not depend on the statistics. Ranks by distance in a sample |
| Counts and facets are exact; an ordered page continues after its cursor | Text search | Every response, against all rows |
| A row is skipped unless its version is higher | Changes | Late and repeated writes here, and linearizability in `TestVersionsFeedAndMirrorUnderFaults` |
| The feed has each key's changes in order, and `is_caught_up` includes what a read would | Changes | Every change equals the log's record |
| A mirror has every write older than its reported lag, and ends equal to its source | Changes | Up to ten probes a second, and a scan of the target |
| A corrupt disk costs only time | Guarantees | Flipped bits in the files of killed and of running query nodes |
| Idle groups among thousands keep all of this | Design | `TestManyIdleCollectionsUnderFaults`, with one history for each of 256 collections |

Not checked here: latency, `rank_by`, the dot metric, expired tombstones, a mirror between two clusters, S3, and power loss.

## Method

`TestMarketplaceUnderFaults` has its own generator. Half of the photos are in shoots of up to 3,000, three new topics arrive in turn, and categories and dates depend on the topic.
Nine in ten rows have 12 keywords, so frequent words have thousands of ties. Writes get versions after the first third of a run. One node at a time is killed, emptied, corrupted, paused, cut off or drained,
or loses the log's traffic; uploads hang; the mirror is killed; and all nodes are killed together. A seed chooses the metric, two or three query nodes, and one of three sizes:

| Seed modulo 3 | Load, for two minutes |
|---|---|
| 0 | 300,000 to 500,000 rows of 96 dimensions, 200 reads/s |
| 1 | 60,000 to 150,000 rows of 768 dimensions, 200 reads/s |
| 2 | The same rows, spilled, with 400 readers that saturate nodes of two cores |

It shares the log's reconstruction and the rules for positions with the earlier checker. That one keeps a set of possible states for each key in maps, which is too slow for 500,000 rows.
Here the client retries every write until it succeeds, so each key has one state, in a flat list.

Each run ends by planting 26 violations in its own history, and requires the expected rule for each. Four bugs were also compiled into the server, for one run each:

| Bug | Result |
|---|---|
| Ties are not completed from the lowest keys | 30 or more violations in a short run |
| One dead row in 50 counts as live | 12 wrong counts and facets in a short run |
| A row that moves to an extension gets no codes | Missed by a short run. In a long one the recall was still 0.957, but near-duplicates found only 96.7% of their sources |
| One arriving row in 20 gets no codes | Missed by a short run, and by a long one at the first limit of 99%: recall 0.987, and 99.3% of the sources. The limit is now 99.5% |

The mean recall thus hides rows that a filter cannot reach. The correct server finds 99.8% to 100% of the sources.

Three first failures were the checker's. It sent `facet_limit` without facets. It expected a feed's token to cover every shard, but that has only the views that were read.
And it counted a source as missed when other photos of the shoot were nearer.

## Findings

None lost a row or gave a wrong answer.

| Finding | Fix |
|---|---|
| A corrupt position ended a query node | [corrupt-position-in-filtered-scan](bugs/corrupt-position-in-filtered-scan.md) |
| A valid facet was refused as invalid during a fault | [facet-of-a-partial-response](bugs/facet-of-a-partial-response.md) |
| With 4,096 groups, an emptied log node needed minutes to catch up | [many-elections](many-elections.md#catching-up) |

## Changed tests

These lost the most lines since 362a797c.

| Test | Verdict |
|---|---|
| `index_pages_test.go`, `merge_hits_test.go`, `prefilter_test.go` | They required equal pages from all mirrors by offset alone, which is now refused. The three tests of tokens across a move, a loss of lists and a calibration keep their assertions. That of identical vectors now requires only that no hit repeats, as the manual does |
| `alias_switch_test.go` | Its subject, the alias claim, is gone. The new test still requires a retryable error while one shard's outcome is unknown. It has no case without meta nodes |
| `bulk/checkpoint_test.go` | The five removed tests concerned the fingerprints and the rewriting of deleted keys. A repeat must now keep those deletes, which the new tests require |
| `audit/index_upgrade_test.go` | Stricter: the same checks of results after each node, now under recorded load and with a rollback. Three query nodes are in `TestSearchesDuringARollingUpgrade`. The restore at feature version 2 has no subject left |
| `postings/model_test.go`, `filter/plan_test.go` | Only the four tests of signatures went, with their code |
| `attributeindex/index_test.go` | **Weaker; now restored.** No test remained of the order of number terms |
| `filter_benchmark_test.go` | A benchmark |
| `TestFollowerOnAFullDiskContinuesAfterALargeSnapshot`, now of whole nodes | Both cases fail without the fix. It fills the disk once instead of ten times. Its companion first passed without the fix, and fails since its author changed it |
| `requireBlockedCall` doubles its timeout | As strict: the same ten probe rounds, and every attempt must still fail |
| A remote query's assertion moved to `TestRemoteQueryMakesNoCostlyAttemptOnTheDriftedBlocks` | Ten queries instead of one, and it fails if every attempt counts as cheap. It no longer covers a collection with few marked blocks, where such a query now makes the attempt by design |

## Runs

All used five cores of a shared machine, once each.

While the test was written and the server still changed, ten long marketplace runs of the unmutated server reached their end, with 363,000 calls.
They had no violation apart from the checker's mistakes above. One further run ended at the panic. The recall was 0.987 to 0.996.

The check was then repeated after the last changes. `399ee85d` adds two changes of memory use to `7e71ccc7`. No history had a violation.

| Commit | Run | Faults | Calls | Failed retryably | Recall |
|---|---|---|---|---|---|
| `7e71ccc7` | Marketplace, seed 21 | 35 | 35,855 | 0 | 0.986 |
| `7e71ccc7` | Seed 22. **The test failed**, see below | 43 | 28,182 | 48 | 0.993 |
| `7e71ccc7` | Seed 23, saturated | 30 | 83,419 | 37,708 | 0.996 |
| `399ee85d` | Seed 22, on the same cores as the next run | 36 | 27,668 | 33 | 0.996 |
| `399ee85d` | 256 idle collections, seed 3 | 15 | 7,726 | 891 | |
| `399ee85d` | Marketplace, seed 24, on the same cores as the next runs | 22 | 19,394 | 56 | 0.989 |
| `399ee85d` | The four runs of `TestGuaranteesUnderFaults`, seed 111, 25 s each, with Python | 171 | 31,510, and 18,223 of catalogue runs | Not summed | |
| `399ee85d` | Late attempts, and versions with four alias switches | | 9,671 and 4,624 | Not summed | |

Seed 22 planted a missing row in a search with `group_by`, which the rule for a row's own vector skipped. The rule now covers those searches, and the runs at `399ee85d` had it.
Under the race detector, the marketplace test passed with 8 s and with 100 s of faults at the short size, before the last changes.
