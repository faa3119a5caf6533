# Bootstrap and rejoining of meta nodes

Timings are from a shared, loaded machine.

## One way in

With a static initial member list, two nodes that lose their disks form a new, empty quorum. So no node creates a
cluster by itself. Bootstrap makes one node a single-member cluster, and the others use the learner path that a
replaced disk uses. Every `veclog dev` start of a new directory therefore exercises the recovery path.

That path had four faults:

| Symptom | Cause | Fix |
|---|---|---|
| Bootstrap took 3.0 s | Raft drops a membership change that overlaps another, and we waited 2 s for it | The timeout starts at 200 ms and doubles; a whole cluster then started in 0.7 s |
| 3 of 5 rejoins stalled, the two that were timed for 7 s | etcd's ready signal waits to apply the member's own publication. Inferred, not traced: the entry arrives inside a snapshot | Wait for the published address instead |
| The disk test saw a ready node that was still a learner | That fix first checked the name, which a new member knows from its configuration; and a new member does not know that it is a learner until it has caught up | A linearizable read comes first |
| 3 of 18 starts took 7.9 to 14.9 s | First guessed, wrongly, to be a lost publication. The logs showed two starting learners, each listening but not yet answering, asking each other for their version | Learners start in ID order: 30 starts took 0.8 to 1.6 s |

## Deciding that a disk is bad

| Option | Verdict |
|---|---|
| Let etcd find out | It panics on a short log only while the old leader survives, and otherwise votes with it |
| Rejoin on every start that finds a quorum | Simplest, and catches everything. Rejected: each restart passes through two voters, where one lost disk is fatal, and it does nothing when there is no quorum, the one case in which an old disk can elect a stale leader |
| Inspect, and rejoin on evidence | Chosen |

The evidence is a peer's higher sync counter, a log checksum, a walk of the database's pages, a log shorter than the
applied index, two unfinished starts, or a key space hash that differs from a majority's. The hash is needed because
bbolt has no checksums on values: with a name changed inside the file, etcd started without complaint. Clients are
refused until that comparison has run; it finds nothing if a majority is unreachable, and is repeated every minute.

Data is moved aside only after a quorum has committed the node's removal. Otherwise a fault that hits all nodes at
once, such as a full shared disk, would make all of them discard their copies.

Limit: if every peer with a newer counter stays down for the 5 s grace period, an old disk is used. Waiting for all
peers would make one dead meta node block the restart of another. Running nodes then detect the revision regression.

Both limits were later shown to lose data: see [old disks](bugs/meta-disk-rollback.md) and [corrupt databases](bugs/meta-corrupt-database.md).

## A corrupt database in a running node

A running meta node that finds its database corrupt refuses clients, and rejoins once the others have a quorum without it. Until then it votes but is not ready: start the stopped meta node, or add a third.
