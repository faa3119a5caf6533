# Telling whether a log continues the flushed rows

**Problem.** Without a quorum, `veclog recover` appends a surviving log's records to the segments. The WAL stores a commit index only with the next entry, so after a crash the last records are not known to be committed.
If they come from a deposed leader, they can undo a flushed delete. If they are discarded, acknowledged writes are lost, even with only one disk lost. [Three earlier fixes](bugs/recover-waiting-majority.md) alternated between those two faults.
The last compared the log's rows with the segments, and failed on real nodes in 2 of 2 runs once compaction had dropped the rows that differed.

## Options

| Option | Assessment |
|---|---|
| Compare rows, and keep nothing if compaction has dropped one | Sound, but loses acknowledged rows after every compaction, and the report without `--accept-data-loss` cannot compare |
| Store the Raft term in each segment | Query nodes encode seals again and compare checksums, so they would have to keep a term for each record. Compaction would have to carry it too |
| **Store the checkpoint's Raft term and index in the manifest** | Chosen. Raft's log matching property makes one entry a proof for all earlier ones. It costs two varints for each manifest, and no request |

A log node describes the last entry of each term after its applied index. The plan needs nothing else, so its report now equals the result, and it reads no segment.
A log that fails for one shard's checkpoint loses its unapplied entries for all shards of its group. The next best log then takes its place.

The comparison of rows is deleted, and so is the rule that only a majority may keep unapplied rows. A lone survivor now keeps them too.

## Adopted seals

A new flush owner adopts a seal that its predecessor uploaded but did not commit, and the seal does not name its entry.

| Option | Assessment, on paper |
|---|---|
| Commit it without an entry | A power cut causes both an adoption and a waiting majority, so a recovery with one lost disk could still lose acknowledged rows |
| **Commit it once the log has delivered its last record** | Chosen. The owner reads one seal's records again, and uploads nothing |

Without a log quorum the seal then stays uncommitted, although it may be the only copy of its rows. The recovery therefore takes such a seal if it reaches further than the logs.

## Without `veclog recover`

The manual's cheaper remedy, an empty node under the lost name, had the same fault. In the simulation the deposed leader won the election with the old disk's vote, and committed its tail (`TestDeposedLeaderIsNotElectedBesideAnOldAndAnEmptyDisk`).
A replica that restarts after a crash already helps no log to win that is shorter than one which a voter has reported. The latest term in its group's manifests now counts as such a report, so the group waits for `veclog recover`.
Requiring the index too would only stop a leader whose log is a prefix of the committed one. That leader cannot undo a write, and its refusal of new ones gives the status a more precise message.

## Limits

A manifest has no entry below feature version 5, and until the shard's next seal after that. For such a shard, a log whose applied position precedes the checkpoint gives no rows, and the report shows that.
Starting an empty node under the lost name keeps them.

## Tests

`TestRecoveryDiscardsTheTailOfADeposedLeaderBesideAnOldDisk` and `TestRecoveryKeepsTheTailOfALoneSurvivorThatHoldsTheCheckpointEntry` run the real log, flush owner and plan in the simulation, with 100 seeds each.
The first fails if every log matches, and the second if the manifest has no entry. Every simulated recovery now also checks that its source holds the flushed writes. `TestDeposedLeaderUndoesNoCompactedDelete` was expected to fail, and passes.

## The rule in brief

No kept write undoes a flushed one, because a log's uncommitted records are kept only if it holds the Raft entry of the checkpoint. A checkpoint from before feature version 5 names no entry, so a log that has not applied it gives no records.
