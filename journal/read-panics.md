# Containing the panic of a read

## Problem

[One valid search](bugs/max-distance-crash.md) met a bug and ended its query node. The gateway treated the broken connection as a fault of that node, and sent the search to the mirror.
Replication thus spread the failure to every collection on both nodes.

## Decision

A read changes no stored state, so its panic fails only that call. Writes, log consumption and builds still end the process: they may leave a replica half changed, and a restart repairs that.

| Where a read runs | How its panic is handled |
|---|---|
| The handlers of a query node, and each search of a stream | Contained, logged once a second with the stack, and counted |
| The scheduler's threads and `parallel.Workers` | Passed to the goroutine of the call |
| An exact scan that several searches share | Each search is repeated alone, so only the one that caused it fails |
| A calibration, which repeats users' query vectors | Contained; the calibration fails |
| A gateway's read methods, its calls to query nodes, batch workers and recall measurements | Contained |

The index's searcher has invariants between searches, so an interrupted one is discarded, as after an unreadable page. The other pooled buffers are reset when they are taken or returned.
Jobs, views and the slot for a full pass are released in deferred calls. Five jobs, the view of a get and that slot were not, and would have leaked.

Between nodes the error has the code `DATA_LOSS`, and callers get a final `INTERNAL`. `INTERNAL` cannot serve between nodes: gRPC reports it for a reset stream, after which another replica must answer.
A gateway of an earlier release retries until its deadline, which ends no node.

| Rejected, on paper | Reason |
|---|---|
| Recover only in a gRPC interceptor | Most searches run on other goroutines than their handler's |
| Restart the node, but never retry elsewhere | The client's next attempt, or the next user's, ends the mirror |
| Reload the shard after a panic | A read does not change it, and a repeated request would keep it unavailable |

## Tests and limits

The fault point `read.step` panics wherever a read takes or yields a core. `TestPanickedReadsLeaveNothingBehind` runs seven kinds of read under it, and requires right answers from the others and no leaked view.
`TestPanicOfAReadFailsOnlyThatCall` uses real processes. Every other multi-process test fails if a node logs a contained panic.

Go cannot recover from exhausted memory, a stack overflow or a concurrent write to a map. The cost of the deferred calls was not measured.
