# The flush node: a segment is a log range

## What Milvus does

Read at tag v2.5.27 (commit `bf8da831eec2029877f92e69167217e19f82dffe`): parts of `sync_policy.go`, `manager.go`,
`write_buffer.go` and `options.go` in `internal/flushcommon/writebuffer`, and the replay filter in
`internal/flushcommon/pipeline/flow_graph_dd_node.go`. We did not run it.

| | Milvus 2.5.27 | veclog | Why |
|---|---|---|---|
| Unit of buffering | One buffer per segment, several per channel, each synced by itself | One buffer per shard, which is a contiguous log range | The rest of this table follows from it |
| Checkpoint | Computed as the earliest position over all buffers and running syncs | The end of the last committed range, stored in the same value as the segment list | The two cannot disagree, and no cold buffer holds the checkpoint back |
| Replay | Passes data that is already stored, and filters it by segment ID and timestamp | Starts exactly after the stored data | No filter to get wrong |
| Seal on age | Buffer age plus up to 10% random jitter | A fixed offset per shard, spread over the whole interval | 256 shards that start together would otherwise upload within one second of ten |
| Memory | A periodic check syncs the oldest buffers of the largest channel. The check does not refuse input | Every record is admitted against a budget; the largest buffers seal early; at the limit reading stops | Syncing frees nothing while storage is stalled |
| Failed upload | The default error handler panics | The same action is retried with backoff | A restart discards the buffers and reads the backlog again |

## Decisions

**One state machine per epoch.** Fencing could have been a state of the machine. Then every field would need
resetting when a deposed owner fences again, and every completion would need an epoch check. Instead a fenced
machine is discarded, with its buffer. That costs one replay of at most a seal interval.

**Actions carry their own I/O.** With actions as plain data, the simulation would need a second implementation of
"upload, and verify on conflict", which is where the subtle cases are. `Action.Execute` is synchronous and touches only the
action, so production calls it on a goroutine and a simulation calls it at a moment of its choice.

**The buffer holds log records, not Arrow columns.** The log client delivers all shards of one log node on one
goroutine, so the work there is a single copy into a chunk. Columns are built on the upload's goroutine.
The second copy is about 1% of a core at 123 MB/s (an estimate, at 10 GB/s).

**The next upload waits for the previous commit.** Pipelining would save one etcd round trip per seal. Without it, every
seal in the bucket starts at a position that was once the checkpoint, so adoption is one step.

## Cases found during implementation

- *A corrupt object has the seal's name.* Adoption skips it, but on an idle shard the new owner produces the same range,
  conflicts, and could never finish. Deleting the object is unsafe: if this owner is deposed, its delayed delete
  can remove the intact object that its successor wrote and committed under that name. The rows are uploaded under an
  epoch-qualified name instead. The simulation then found that restore took such an object, left by a deposed owner, as
  proof of missing rows, and refused a healthy bucket. It now ignores outputs of epochs before the manifest copy's.
- *A visible file is not yet durable.* A writer can die between `link` and the directory's `fsync`. Its successor lists
  or conflicts with the file, commits it, and a power loss removes it. So `List` and a conflicting `Create` sync the
  directory too. `TestConfirmedObjectsSurvivePowerLoss` kills the writer at every step.
- *A flush node with the wrong, empty bucket.* A cluster ID in the bucket stops a second cluster, but not a second
  bucket: the node would claim it, commit segments that no query node can read, and let the log truncate.
  The bucket therefore has its own ID, recorded in etcd.

## Flush calls at peak

`veclog bench peak --key-count 500000 --searches-per-s 5` (256 shards, 64 dimensions) with a flush call every 6 s, on a shared, loaded machine of 32 cores.
At a load average of about 33, six calls took 0.08 to 0.22 s, and the segments leveled off at 226 MB for about 142 MB of live rows. Two earlier runs, at load
averages of 87 to 205 and with one temporary directory (see segment-format.md), took 0.6 to 1.7 s. The loads differ too much to attribute that gain.
