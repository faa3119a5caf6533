# Recovering the metadata without losing the logs

**Problem.** Only the metadata said how to read a log, and the only remedy for a lost meta quorum was a restore of the object store. In a model-run test, a drain left two meta voters,
one disk was emptied, and the restore returned 53 of 610 acknowledged rows, although every log disk was intact.

**Decision.** `veclog declare-lost` builds a new etcd cluster, and keeps the cluster ID, the collection IDs and the logs. A drain may no longer end at two voters.

## Where the metadata comes from

| Option | Assessment |
|---|---|
| etcd's `--force-new-cluster` on a survivor | Rejected on paper. A survivor can lag without limit. Its manifests then name deleted segments and checkpoints behind the truncated logs, and it does not know later collections. It reuses revisions and keeps the etcd cluster ID, so former members look current. It does nothing once all meta disks are lost |
| Copy every collection under a new ID, as `veclog recover` does | Rejected on paper. It needs the schemas anyway, doubles the storage, and no position is assigned twice here |
| Ask the running nodes for their cached catalogs | Rejected on paper. A power loss empties those caches, and without a catalog the command knows no address |
| Each log node stores the catalog and offers it to the meta nodes; the manifests come from the store | Chosen. The catalog then survives whenever a log does, and a meta disk is only one more source. One code path covers a current survivor, a lagging one, and none |

A log node offers a header each second while it has no quorum, and the entries only to a meta node that lacks them, so an ordinary outage costs one transfer for each meta node.
The copy is written in the background. Writing it before the node applies a placement would close the last window of one file write, but a slow disk would then delay every change of the catalog.

## What a lagging source can break

| Hazard | Answer |
|---|---|
| A manifest behind the log's truncation, or with deleted segments | The highest manifest copy in the store, extended by its chain of seals, unless the survivor's manifest is as recent |
| Revisions, owner epochs and manifest versions that are used twice | All three continue at 10^9 past the highest known revision. An epoch or version never exceeds the revision, so one number serves |
| Log exclusions and clean stops that have ended since | They are emptied. Every log node of a group must then report, so a dead one has to be replaced first |
| A log disk that was registered since | The copies include the records of the log disks |
| A collection that no source knows | It is named, and left in the store. A new placement would bootstrap its Raft groups a second time |
| A collection that the store shows as dropped since | It is omitted without a tombstone, so that wrong evidence deletes nothing |
| A running node that has seen the lost history | A flush owner could delete seals that the recovered manifest names. Every transaction now requires the generation, and a process that sees a later one executes itself again. Letting nodes continue would have required a proof for each cache |
| Former members that return | They compare generations with their peers and with the copies that log nodes offer, and rejoin. If they form a quorum first, running nodes ignore it by its generation, a starting log node by its copy, and a starting flush node by the store's catalog |

**Not covered.** Former members that serve other nodes behind a partition during the recovery: the operator declares that they are stopped. A query node or gateway that starts while only a former quorum answers uses that quorum until a log node or a current member has ended it.
A manifest that comes from the store has no [checkpoint entry](recover-checkpoint-entry.md#limits) until the shard's next seal.

## A failure

The first build stalled for 78 s at the first watch event after a recovery. Our check for corruption visits each revision since the last compaction, which were now 10^9. The new database is marked as compacted up to its first revision.

## The one-time declaration

`--lost-meta-endpoints` ended the wait for a witness, and did so again at every later start for as long as it stayed configured. With 362a797c and that flag left in place, two meta nodes then served without a committed key (one run). The command now sends that declaration, and a node forgets it after 5 s.
The command takes node names, so that log nodes and zones can be added to it.

**Tests.** `test/meta_recovery_test.go` checks every acknowledged write under load with a current survivor, a lagging one and none, and then restores the store. `TestDeclarationOfALostMetaNodeDoesNotApplyToALaterStart` covers the declaration.

## Independent tests

Model-run tests on clusters in network namespaces, with a checker of every acknowledged write, found these faults. `test/meta_recovery_hazards_test.go` has a test for each.

| Fault | Decision |
|---|---|
| Run beside an isolated meta node while all others served, the command rebuilt the metadata. After the partition had healed, the manifests named deleted segments, and the collection was unreadable (one run) | Each log node must report that it lacks a quorum, or be named. A fence in the object store would also stop a false declaration, but needs a request before each deletion and does not stop the truncation of the logs. It was not built |
| A lagging disk recorded a purge's call ID as pending. Its resent attempt erased the next collection of that name | A rebuild keeps no call records |
| The former members started before the recovered one, and served their catalog to new gateways for as long as that was down | A log node's offer supersedes them. A gateway has no stored generation, so the time until that offer remains a known issue |
| The restart after an installation closed the connection before the response, in at least four runs. The command failed, and the new only voter waited for a declaration | The command continues after `UNAVAILABLE`, because it verifies the generation anyway |
| The repeat of an interrupted command refused the names of the lost nodes, whose endpoints the recovered disk lacks | Each such name accounts for one silent endpoint |
| The target failed after its installation, and a second rebuild went to another node. The first returned with a generation that was not lower, and served beside it | Each rebuild reserves its generation in the object store. A generation from the wall clock would have needed no object, but agreeing clocks |
| The target failed after its installation, or the declaration was false, and the former members served. The rebuilt manifests then superseded theirs | A starting flush node compares each manifest that has had no owner with the store's newest copy, and exits if that is later. A second rebuild then keeps the rows. The catalog changes of that time remain a known issue, because a meta node cannot tell that its installation was abandoned |
