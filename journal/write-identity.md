# Binding a write to one collection and one payload

## A retry could reach a successor

A public write named its collection only by name. After a drop and a create, the new collection's retry table is empty, so a retry,
or an attempt that a paused gateway forwarded late, was written there and could replace a newer row. This was found by reading;
`TestRetryDoesNotReachSuccessorOfDroppedCollection` reproduces it.

Writes now take `expected_id`. The question was how a client learns the ID. These options were compared on paper.

| Option | Assessment |
|---|---|
| From the first write's position token | That first write is unprotected |
| `DescribeCollection` | It reads etcd: a 3 s delay while the meta nodes are down, and one quorum read for each client |
| Compare the retry age with the collection's age | The age of a request that waits in a socket buffer does not grow |
| **`DescribeCollection` from the gateway's cache** | Chosen. One more round trip for each client and name. A stale answer fails like any outdated ID |

A long-lived client must survive a drop and a create, so an outdated ID cannot always be an error. The client looks the name up again and
continues only if no attempt of the call can have written a row. Such a call is indistinguishable from one that began after the create.
`import` and `restore` pin the ID for their whole run. A request without `expected_id`, such as a plain `curl`, still goes by name.

## A reused `request_id` was half detected

Each shard compared payload hashes by itself, and each gateway remembered its last 65,536 IDs. A reuse through another gateway
therefore wrote the shards that the two requests did not share, and then failed as invalid input or succeeded.

| Option | Assessment |
|---|---|
| A transaction across shards | Every write would pay for a rare client error |
| Keep the IDs in etcd | Writes would stop with the meta nodes |
| Route each ID to one gateway | A restart forgets its IDs |
| Send the claim together with the rows | No added latency, but the rows are written before the answer arrives |
| **Commit a claim in one shard first** | Chosen |

A claim is a write without rows, so it reuses batching, failover, admission and the retry table, and takes no position. Its stored
position is the maximum while it is proposed and 0 once it is applied, which lets the existing rules for duplicates and snapshots treat it correctly.

A shard's own entry can outlive the claim, which would have brought the partial failure back for a reuse just after the window.
Shards now treat another payload under a plain ID as a new write, so only the claim can reject it. A producer that reuses a sequence
still fails on some shards only; that error is now `FAILED_PRECONDITION`, so `INVALID_ARGUMENT` always means that nothing was written.

| One sequential Python client, single rows | Median of 300, three alternating runs |
|---|---|
| Producer (no claim) | 5.5, 4.6, 4.4 ms |
| `request_id` | 6.9, 6.5, 6.1 ms |

A request also takes one more retry table entry, which doubles the entries of single-row requests, and it needs the quorum of its claim's shard.

## Reused sequences

A sequence that is reused for other rows is detected per shard: only the shards that have recorded it reject their rows.
