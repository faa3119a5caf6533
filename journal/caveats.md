# Caveats as unsafe defaults

We read each warning in the manual as a possible bug: what happens to a user who has not read it?

| Caveat | What happened | Now |
|---|---|---|
| Give each `.npy` file its own `--key-prefix` | A second file silently replaced the rows of the first | Refused if key `0` has another vector. Requiring an empty collection would have blocked repeating a failed import |
| Copy the object store together with a `veclog dev` directory | The check ran only after a port conflict, so a copy started while its original was stopped | The layout records its directory |
| `/readyz` ignores log groups without a quorum | An empty node turned ready after 15 s, inviting the replacement of the next disk | It stays unready and says why. `veclog dev` accepts that answer, so that a damaged cluster can start for its recovery |
| A killed `recover` leaves its copy | Rows stayed in the bucket after their deletion | [Dropped by the next run](recovery.md) |
| `status` lists a drained node as up | Nothing showed which node could be stopped | It has the states `draining` and `drained` |

These stay, because they need an explicit choice: `--insecure`, `restore --resume`, and fewer than three log replicas.

We also read 52 variants of a JSON Lines file and 12 of a keys file, as editors and spreadsheets save them. One was misread: a trailing space became
part of a key. That is now refused with its line number.

## The second reading

| Caveat | Now | Rejected, on paper |
|---|---|---|
| A node that is away for 10,000 drops keeps its data | An old tombstone moves to an etcd key outside the catalog, which is read only for an unknown collection | Tombstones in the bucket: log nodes have no credentials for it |
| A quarantined WAL stays | Deleted after 6 hours, once each of its groups is dropped or has a quorum | Age alone: `recover` may need it |
| Each restart begins the WAL's erasure again | A file holds the time of the last erasure | Erasing at each start, which adds disk work to a catch-up |
| A versioned bucket keeps deleted rows | A delete removes the versions, unless the bucket's policy forbids it | Refusing the bucket, which would stop running clusters |
| Five compactions spool 4 GiB each | They share the limit of restores | Fewer jobs, which would also slow a node with a large disk |
| Concurrent imports replace each other's index keys | They insert only absent keys, and compare the skipped rows | A lock, which needs a new call and an expiry |
| Dotted names, partition types | [Fixed](declared-type-binding.md) | |
| An alias switch in a partition | [Fixed](catalog-transactions.md#completing-an-alias-switch) | |

## What cannot be removed

**An old disk whose witnesses are down.** Take two histories. In both, C is behind, A and B crash, and only B returns. In the first, A and B
acknowledged a last write, which B's disk then lost. In the second, that write was never sent. B, C and the meta nodes have equal states, so they must act equally.
To be safe in the first, they must refuse service in the second, where two intact replicas of three are up. Only a third record of each write, before its
acknowledgement, separates the histories, and then one dead node stops writes. We keep the service, and `--peer-grace-period` selects the other choice.
B's disk has then lost a write while A is down, which is two failures among three nodes: the fault model now says so, and P1 covers one.
The check is repeated when A returns, [also after restarts and on meta nodes](log-disk-loss.md#a-witness-that-returns-late), and reports the loss, unless A crashed before it stored the counter.

**The unkeyed hash of older collections** gives no wrong result: a writer with a key can slow a shard. A cursor is a position in that hash's order, and does not expire, so
a second order would need a second key index. A restore changes the ID, which ends the cursors, and gives the collection a secret.

**A backup rereads its target.** That is how it finds a corrupt object. Skipping it would turn a cost into a silent loss.

**Pages by `offset` alone** cannot survive every change of the index. [A token with the keys already shown](bugs/pages-across-index-changes.md) does.

## The third reading

| Caveat | Now |
|---|---|
| Corruption hides rows until the next scrub | [Fixed](cache-scrub.md#verifying-what-rejects-a-row) |
| An alias switch can complete during a partition, if log nodes are added | [Fixed](catalog-transactions.md#which-log-nodes-grant-a-lease) |
| Removing an object's versions left no delete marker, so a replica of the bucket kept the object | A plain delete follows. Sending it first would not depend on a marker for a key without versions, but a crash between the two would then leave rows in our own bucket, under a key that no listing shows. Not run against Amazon S3 |
| A log node's lookup of an archived tombstone held back the next catalog for 5 s | A catalog is applied first, and a newer one cancels the lookup |
| A policy that refuses the removal of versions kept deleted rows without a word | Each process logs one warning. A failure or a health problem would never end for an operator who denies the permissions to keep versions, as the changelog offers |
| An update of `a.b.c` went into the object `a`, while filters read a stored attribute named `a.b` | The update follows the longest stored name, as filters do |
