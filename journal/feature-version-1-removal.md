# Removing feature version 1, and the search for other deletions

## Problem

Every call and format added after a00c133 checked the cluster's feature version, so that nodes of a00c133 could run beside it. Each new call
had to repeat that check. Data directories of a00c133 store version 1 and must still open.

## Options

| For a node that finds version 1 | Result |
|---|---|
| Always exit | A stopped data directory of a00c133 no longer opens |
| Raise the version once no node has a lease | A node without a lease may still be serving, and would receive formats that it cannot read |
| **Exit if a lease persists. Otherwise mark the node's own record as upgraded, and raise the version when all records are marked** | Chosen, and the only one built. It keeps the rule that every registered node supports the version |

The node waits before it opens its data or takes a lease, so no role's code runs at version 1. A restarted etcd renews the leases that it stored,
so the refusal comes after three lease periods. A stopped cluster that has lost a node must drain it with 0daf24f.

The writers of segment format 1 and of a bucket without records stay. They take few lines, and the simulation and the restore and replica
models generate a00c133's data with them. The clients still work with a gateway of a00c133, because clients are upgraded separately.

## Lines of hand-written Go outside test files

| Change | Before | After |
|---|---|---|
| Feature version 1, with the new upgrade step | 105978 | 105843 |
| `veclog recover` copies with `shardcopy`, and gains its retries | 106026 | 106021 |
| The meta node's polling loop uses `wait.RetryPolicy` | 106021 | 106014 |

The review's estimates, 400 and 150 lines for the first two, were too high.

## Not deleted

- Recovery now commits shards and publishes with restore's code (`shardcopy.CommitShard`, `commitChange`), at 7 more lines. It keeps its own
  conditions, because it replaces a live collection under its name; a restore needs a free name and a restore record.
- The four methods named `retryOperation` contain no loop. Each only sets the fields of a `wait.RetryPolicy`.
- `deadcode` finds four product functions that no program reaches, and tests use them. Among the 200 largest pairs of repeated lines, those in
  product Go are imports, flag and metric declarations, and runs of at most 14 lines.

## A second search

A type-based count of the reads and writes of every function, constant and field, exported ones and those of the internal protocols included, found six that nothing reads:
`wal.Usage.QueuedBytes` and `ReplicaReport.ready_shards`, which are removed, three fields of a query node's shard status, and `backfill_progress`, which 0daf24f needs. Five functions serve only tests.

**Five of the seven probers use `internal/base/probe`** for the timeout, the fan-out, the loop or the up/down state. Each keeps its own times, trigger and reaction.
That added 17 lines, including the new package. Two cannot use it:

- A query replica has no up/down state and no loop. Reads start its probes, and the results feed estimates of its delay and lag.
- A log peer's probes are pipelined on one stream, and none has a timeout. The node counts silent intervals, so that its own pause does not count against a peer.

| Prober | Probes when | With | Reaction |
|---|---|---|---|
| Client | A call is 50 ms late | The public health check | Cancels attempts if another gateway answers |
| Log link | A used link is silent for 150 ms | A ping, on two routes | Opens a tunnel |
| Gateway isolation | Always | A ping | Reports `NOT_SERVING` |
| Query replica | A read is late | A call that returns the lag | Avoids the node |
| etcd endpoint | No lease renewal succeeds | A linearizable read | Changes the endpoint |
| Log peer | Always | A stream that carries term queries | Starts elections |
| Flush storage | An operation has failed | An upload | Gives up its shards |

The isolation check could read the state of the log links instead, and save 45 lines. By their constants it would then take up to 550 ms on a link in use and 3.4 s on an idle one, instead of 500 ms, so it was not built.

## Control loops

Counted by hand, 0daf24f had 45 and 79e2913 has 56. [Many have no ablation](log-control-loops.md#all-loops-of-the-system).

| Change | Loops |
|---|---|
| Removed, 4 | Calibration, `outlier`, the diversion of congested streams, the backfill's stall detector |
| Added, 15 | Resignation, late followers, the proposal delay, the weights of log nodes and of query nodes, extensions, the read scheduler, mirror locks, the idle-core limiter, the search gate, the run queue limit, the recall meter's budget, alias leases, gateway choice, the limit on retried reads |

The linked table has 52. It omits the mirror locks, the recall meter's budget and the alias leases, and counts gateway choice as part of the client's probe.

## A third search

At e48b0ab, with 109,865 lines, `deadcode -test` reports nothing. The duplicate detector finds 97 pairs outside generated files. Nearly all of the 90 largest are imports, constants, flags and the SIMD widths.

Four mechanisms of the exact search were disabled one at a time. Each ran on one core of a shared machine, alternating with the default after every batch, in 18 cases:
500,000 rows of 64 dimensions or 100,000 of 768; Gaussian, clustered or nearly duplicate; 1 or 32 queries; top 10 or 1,000. The table has the CPU time relative to the default in three runs.

| Without | The case in which it helps most | There | Gaussian, 64 dimensions, 32 queries, top 10 |
|---|---|---|---|
| Sketch prefixes | Clustered, 768, 32 queries, top 10 | 1.09, 1.11, 1.12 | 1.00, 1.00, 1.02 |
| Distance estimates | Nearly duplicate, 768, 32 queries, top 10 | 1.81, 2.03, 2.14 | 0.99, 1.00, 1.01 |
| Extrapolated thresholds | Clustered, 64, 32 queries, top 1,000 | 2.64, 2.65, 2.69 | 1.00, 1.01, 1.03 |
| Stage skipping | Nearly duplicate, 64, 1 query | 1.20, 1.28, 1.31 | 0.98, 0.99, 1.02 |

Each saves more than 5% in some case, so all four stay and **nothing was deleted**. The prefixes are the weakest: without them, nearly duplicate rows of 768 dimensions at top 1,000 take 0.87 to 0.97.
A first attempt that alternated every 150 ms gave ratios between 0.7 and 1.7, and was discarded as noise.

The etcd client, the flush call, delete by filter, import, export and the Go client have since moved to `wait.RetryPolicy`, at 51 more lines.
One timing changed: the attempt timeout with which a flush is recorded now doubles, where it grew by half.
The fan-out did not move, because it repeats no single operation: each response or failure regroups the unanswered shards among the nodes.
