# Founding logs only on nodes that answer

## Problem

`TestRecoverKeepsFlushedAndSurvivingRows` failed 3 times in about 285 runs: the recovered collection had no log leader for 2 minutes.
In the failure's logs, the freeze came 240 ms before the emptied log-1 opened its WAL, and log-2 was down.

A new disk must not create the founding replicas of a collection that was placed before it started, because the previous disk may have voted in them.
The coordinator therefore waited for a live majority of log nodes before a first placement. But *live* meant *has a lease*, and a killed process keeps
its lease for 3 s. The replacement was placed on one running node and two dead ones. log-1 then listed it as an earlier collection, and only log-0 founded
its groups. An ordinary create within those 3 s takes the same path.

`TestRecoverBeforeTheLeasesOfTheLostNodesExpire` kills two nodes, recovers at once, and starts the emptied node only after the recovery. It failed in 2 of 2 runs before the fix.
`TestRecoverWhileTheLostNodesAreDown` had missed the fault because it stops its nodes with SIGTERM, which revokes their leases.

## Options

Only the last one was built.

| Option | Drawback |
|---|---|
| `recover` waits for the absent nodes' leases to expire, or revokes them | Leaves creates unfixed. A lease never expires if only the command cannot reach the node |
| Each node records in etcd the collections that it founds, and a new disk excludes only those | Exact, but a new stored format, and a write per node and collection. Nodes of the previous release would record nothing |
| The coordinator waits until every node with a lease answers | One broken link would block all creates |
| **Before a first placement the coordinator calls each log node, and treats those that do not answer within 1 s as suspect** | One call per log node and create. A create within 3 s of a crash takes up to 1 s longer. A silent node is suspect for the other collections in that plan too |

A node answers only after it has registered its disk, so it founds whatever is placed afterwards. Two nodes that lose their disks after
they have answered are a new lost quorum, which `veclog recover` handles.
