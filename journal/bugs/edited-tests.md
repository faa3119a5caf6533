# Tests that were edited after a failure

Independent tests (model-run) compared edited tests with their earlier versions. One of them, which had written none of the edits, judged those below. The others were read, and found as strict as before.

| Test and edit | Verdict | Evidence |
|---|---|---|
| `TestIndexIsAddedToAndDroppedFromABusyCollection` waited for the query nodes | Weaker: it hid [a bug](index-used-after-drop.md) | Fixed and restored |
| `TestStoppingRulesSeeTheSameShardsWhicheverMirrorsAnswer`, once `TestEqualQueriesSplitTheShardsEqually`, required only 300 calls a mirror | Restored, to 25% of the mean | With one mirror's cost doubled, 2 of 2 runs fail. Unchanged, 30 pass |
| `TestLateOrStutteringMirrorDelaysFewSearches` lost 3 ms of margin and a placement | Restored | With equal costs and no late nodes, all 8 cases fail. Unchanged, 30 runs pass |
| `TestSearchGoodputStaysFlatUnderOverload` allows 110 instead of 100 ms | As strict for the 90 ms in queues. A search now takes two rounds of 10 ms. 100 ms remains the bound of the 90th percentile | Of 1,000 cases, one had a search of 100 ms or more |
| Four simulations of search load run on one processor under `-race` | As strict: the detector compares synchronization, and the plain pass uses all processors. The crash's cause stays inferred | Two runs of each with `-race -cpu 4` found no race and did not crash |
| `TestResourcesLevelOffOverManyHandoffs` bounds etcd's size per retained handoff | The old bound was wrong for a closed loop, and the new one equals it at a constant rate | With an hour of etcd history, it fails with 846 bytes against 578. Unchanged, it passes |
| `TestMeasuredRecallDescribesTheSearchesOfAllGateways` has a `top_k` of 50 instead of 10 | As strict: only its precondition needed that | With a meter that reports 1, 3 of 3 runs fail |
| One set of recall cells has 3,000 queries instead of 500 | The same limits, with less sampling error | 5 of 5 runs pass |
| `TestStoppingNodeTransfersLeadership` and `TestStoppingNodeWaitsForASuccessor` allowed 60 s | Restored to 3 s | Read. `TestEveryRoleExitsSoonAfterSIGTERM` now bounds real processes, and found [a bug](gateway-shutdown-write-stream.md) |
| Replaced seeds of the log's mutation tests | They hide no failure, and the test itself requires that each reveals its mutation | All 46 seeds that the file has ever held pass without a mutation |
| `TestRecoverWhileTheLostNodesAreDown` no longer stops the flush nodes | It follows a change of `recover`, which needs one to verify the copy. Their uploads hang, so it still requires that `recover` alone writes a complete store | Read |

## Intermittent failures whose fix was unproven

All runs were on a machine with 32 cores and a load average of 50 to 490. The last column is the upper 95% bound of the failure rate.

| Test | Runs | Failures | Bound |
|---|---|---|---|
| `TestSearchGoodputStaysFlatUnderOverload` | 250, of four cases each. The lowest goodput was 98%, against a limit of 95% | 0 | 1.2% |
| `TestCatalogModel` | 783 seeds. It had failed 5 of 436 | 0 | 0.4% |
| `TestMeasuredRecallDescribesTheSearchesOfAllGateways` | 60, of 3 to 31 s | 0 | 5% |
| `TestBoundedStallIsSearchableWithinMemoryLimit` | 68, of which 20 had `GOMAXPROCS=24` on two busy cores | 0 | 4.4% |

The last test samples rarely, so 60 of its runs were also sampled every 2 ms, by phase. On the 64 MiB node, the two phases that it checks peaked at 46 and 55 MiB.
**The phase of reads beside writes, which it does not check, reached 64 MiB or more in 4 runs, at most 74.** An earlier run had 78 in an unknown phase. The heap's limit is soft, and that node's reserve is 8 MiB. The excess came from [the copies that gets make](query-read-memory.md).

## Fuzzing

All 33 targets ran for 20 s on four busy cores, with 12,000 to 730,000 inputs each, and found no failing input. `FuzzPacking` ended with `context deadline exceeded` at its time limit, and then passed a million inputs.
Go's fuzzing engine suppresses that error only if a child context has already seen it, which explains it. A count, as in `FUZZ_TIME=100000x`, has no deadline.

## The audit's late attempts

`TestGuaranteesWithLateAttempts` detected neither a disabled fence of deletes by filter (0 of 4 runs) nor disabled call IDs (0 of 3), because the recorder's client libraries make no such calls.
It now holds one of each until another client has reversed it. Each mutation fails 4 of 4 runs, and the product passes 4 of 4. The test still reaches no alias claim and no expiry of a ticket.
