# Tests that an edit has weakened

Independent tests (model-run) compared edited tests with their earlier versions, mostly by reading. They judged these weaker, and the others that they read as strict as before.

| Test | What it misses |
|---|---|
| `TestEqualQueriesSplitTheShardsEqually` | An imbalance short of starvation |
| `TestLateOrStutteringMirrorDelaysFewSearches` | 3 ms of margin and one placement. The earlier version passed one run |
| `TestSearchGoodputStaysFlatUnderOverload` | 10 ms of latency |
| `TestRecoverWhileTheLostNodesAreDown` | Stopped flush nodes, without which `recover` now refuses to run |

Seven replaced seeds of the log's mutation tests were not judged.
