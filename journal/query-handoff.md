# Handoff by position, compared with Milvus

## Problem

For a while each row exists twice, as a growing row and in a sealed file. At 92,000 handoffs an hour, a
search must never see both copies or neither, and a delete that arrives during a load must hold for both.

## What Milvus does

Read, not run: tag v2.5.27, commit `bf8da831eec2029877f92e69167217e19f82dffe`, the functions named below in
`internal/querynodev2/delegator` (`distribution.go`, `delegator_data.go`, `delegator.go`, `exclude_info.go`).

| Question | Milvus | veclog | Why |
|---|---|---|---|
| Which copy is read? | The delegator is sent lists of growing and sealed segment IDs. `SyncTargetVersion` stamps them with a version, and marks a growing segment redundant if its ID is sealed or dropped | The checkpoint decides: positions up to it are sealed | One integer cannot disagree with itself. Chunks need not end where seals do, so query and flush nodes agree on nothing but the log |
| A listed sealed segment is not loaded | The delegator becomes unserviceable | The old view keeps serving | We keep the growing rows until the load has succeeded |
| A delete races a load | `ProcessDelete` buffers and forwards deletes. `loadStreamDelete` replays the buffer into each new segment through Bloom filters, under a lock that blocks new deletes | The superseded set holds positions, which both copies share | There is nothing to replay, so no buffer to bound and no race |
| The log replays rows that are already sealed | `ExcludedSegments` filters them by segment ID and timestamp | A subscription starts after the applied position, and handoff waits for `applied >= checkpoint` | No exclusion list to expire |
| Freshness | `waitTSafe` waits for the consumed timestamp to pass the request's | A confirmed head, timed with the local monotonic clock | No timestamps in the log, and an idle shard writes nothing |
| Old readers | Snapshots are pinned, and a channel closes when one is cleared | Reference-counted views | The same idea |

The price: a Milvus delegator spreads one shard's sealed segments over workers. Our replica lives whole on
one node, with an exact key index in memory. At 7.8 million rows a shard that index is at most 170 MB
(calculated), so the shard count has to be chosen for the final size.

## Pruning

The first plan pruned both the key index and the superseded set at each handoff. The index turned out not
to need it. It holds only live keys (a delete removes the entry), and compaction drops a position only
if a write at or below the checkpoint superseded it, which the replica has applied by then.

That gives a check that costs nothing: stored rows minus superseded positions must equal the index size.
`Install` refuses a manifest that breaks it, so a compaction bug that loses a live row raises an error
while the old view keeps serving the row.

## Rebuild after truncation

| Option | Outcome |
|---|---|
| Discard the replica and replay the whole manifest | Written first. It can livelock (by reasoning, not observed): if indexing a large shard takes longer than the seal interval plus the log's margin, the log is truncated again before the new subscription starts |
| Replay only the sealed rows past `applied` | Wrong. If a key was deleted in the gap and compaction dropped both its row and its tombstone, nothing in the gap mentions it, and the index keeps a dangling entry |
| First remove the live positions that the new segments no longer store, then replay the rows past `applied` | Chosen. Equal to a full replay, with work proportional to the changed segments. A cold start is the same code on an empty replica |

So the index is pruned by dropped position after all, but only on this path.
