# Lost disks and lost quorums

## Problem

Raft assumes that a replica never forgets. Suppose A and B acknowledge a write while C is down, then A fails, and B
returns with an empty or old disk. B and C elect a leader without the write. `TestDamagedLogDiskElectsNoStaleLeader`
builds exactly this.

## Who may create a replica

Groups are founded from the placement without any message, which is what makes an empty disk dangerous: it would found them
all again.

| Option | Assessment |
|---|---|
| Ask the peers whether the group has started | Unsafe: C may have been down since before the group was founded |
| The coordinator writes store IDs into the placement | Safe, but a collection could not be placed on a node that is replacing its disk |
| **A replacement disk registers the collections that existed before it** | One metadata write per disk. The disk founds no group of those collections |

A later replica's ID contains the index of the entry that added it and the disk's generation. The first message from a leader
can therefore create it without an invitation protocol, a message for an earlier disk's replica creates nothing, and a leader
recognizes a lost replica from the generation in a probe response. A removed replica leaves a tombstone, because a delayed
message would otherwise create it again without its votes.

A trap: Raft ignores a snapshot whose configuration does not list the recipient, and our snapshots are at the truncation
point, which precedes the learner's addition. The recipient adds itself as a learner.

## Old disks

Every batch of Raft messages carries the sender's sync counter, so whoever receives an acknowledgement also holds proof of
it. In the scenario above the only witness, A, is down. Waiting for it forever would turn one dead node plus one ordinary
restart into an outage, so the wait is 3 s, and the meta nodes keep a copy that is about 500 ms old. A rollback within that
interval, together with the loss of the witness, is undetected.

### A witness that returns late

The comparison needs the counter of the start that the witness missed, because the disk's own soon passes any recorded one. It was held in memory, so a second
restart forgot it. It is now synced into the WAL's metadata before any other write. The node sends that peer no counter until the check has passed and its removal is synced too;
otherwise a crash would make an intact disk look old. Release 0daf24f would keep the field without honoring it, so it is stored only from feature version 3.

Meta nodes do the same in `member.json`, but only log a failure. Discarding the disk then could leave one current copy beside the returning witness, whose applied entries have diverged.
Neither check can undo a vote; [caveats.md](caveats.md#what-cannot-be-removed) shows why nothing can prevent it.

## Recovery

| Option | Assessment |
|---|---|
| Force a new membership on the survivor | Fast, but positions that query nodes, tokens and seal names have already used would be assigned to other rows: wrong answers |
| Insert every row into a new collection | Writes everything to three logs again (14 hours for 2 billion rows at 40,000 rows/s), and the collection is visible while incomplete |
| **Copy the segments under a new ID, add the surviving log as one seal per shard, and swap the name** | Atomic, and the new logs start at the checkpoints. It still copies every byte, because a segment names its collection |

The logs are frozen first; otherwise the groups that still have a quorum would acknowledge writes that the copy misses.

A minority survivor's uncommitted entries usually are acknowledged writes, so they are kept. The exception is a survivor
whose applied position is below the checkpoint: its entries may belong to a deposed leader, and could put an old write after
a newer, flushed one.

## Limits of the disk check

A node keeps its two newest quarantined WALs, and any other that alone holds committed entries of one of its groups.
A node waits `--peer-grace-period` for a peer that is down, and repeats the check when the peer returns. If it fails then, the node exits, and its next start quarantines the WAL.

If more disks fail than the fault model allows, a position can still be assigned again. A subscriber therefore names the Raft entry that it consumed last, and a replica that lacks it ends the subscription.
The query or flush node then logs an error, discards its unsealed rows and reads the log again. A leader whose log ends before a checkpoint that it knows refuses the shard's writes.

## Two processes with one name

An earlier process that restarts beside its successor creates the file `replaced` and stays idle, also after later restarts. If the successor was a mistake, the operator stops it and deletes the file.
An earlier process that has never reached its successor replaces it while the successor is down, so the manual says to delete the earlier directory.
