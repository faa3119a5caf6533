# Gaps in `veclog recover`

All of these were found by reading. The first two lost acknowledged writes.

## Nodes that return during a recovery

The freeze was stored on the log nodes that answered. Two absent nodes that returned after the last check could form a quorum and
acknowledge writes, which the publication then dropped.

| Option | Assessment, on paper |
|---|---|
| Check again just before publishing | Only shortens the race |
| Publish only if the absent nodes have no lease | A node serves without a lease, by design |
| Make serving depend on a lease | Writes would stop with the meta nodes |
| **Store the freeze in the catalog** | Chosen. A starting node reads the catalog before it opens a replica |

A paused node resumes with an old catalog, so gateways obey the freeze too. They check it when they acknowledge, not only when they send, and
the recovery waits until every live gateway has read it. A gateway and two log nodes that are together cut off from the meta nodes remain
out of reach; nothing but a lease could stop them.

The same key holds the ID of the copy. The next run or a drop gives that ID a tombstone, so a killed run no longer leaks its objects.

## Quarantined WALs

One flipped bit on each of two disks, with the third disk lost, cost every unflushed write, although nearly all of them were readable.

| Option | Assessment, on paper |
|---|---|
| Read up to the first damaged frame | Damage in an old, flushed frame would still cost everything after it |
| **Skip damaged frames** | Chosen. Positions are dense, so each shard can tell whether a hole contained one of its records |

A lost frame may have replaced uncommitted entries, and a later commit index would then vouch for the wrong ones. After a gap, a group's uncommitted
entries are therefore kept only if its next record has the same term. Quarantined replicas never count towards a quorum. A group whose snapshot record
is in a lost frame, or a WAL without its identity file, is not salvaged.

## A corrupt read inside Raft

etcd raft panics on a storage error that it does not expect. A test that damages an entry and makes a leader send it to a lagging follower confirmed that.
Returning `ErrCompacted` instead would make the leader send a snapshot and hide the damage. The storage now raises a typed panic that the worker
recovers, and the node exits with status 1. Its next start quarantines the WAL.
