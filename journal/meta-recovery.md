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
| Former members that return | They compare generations with their peers and with the copies that log nodes offer, and rejoin. If they form a quorum first, [no node acts on it](#ending-the-former-quorum) |

**Not covered.** A [false declaration](#what-no-protocol-can-prevent).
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
| The former members started before the recovered one, and served their catalog to new gateways for as long as that was down | A log node's offer supersedes them. The [confirmation](#ending-the-former-quorum) covers the time until that offer |
| The restart after an installation closed the connection before the response, in at least four runs. The command failed, and the new only voter waited for a declaration | The command continues after `UNAVAILABLE`, because it verifies the generation anyway |
| The repeat of an interrupted command refused the names of the lost nodes, whose endpoints the recovered disk lacks | Each such name accounts for one silent endpoint |
| The target failed after its installation, and a second rebuild went to another node. The first returned with a generation that was not lower, and served beside it | Each rebuild reserves its generation in the object store. A generation from the wall clock would have needed no object, but agreeing clocks |
| The target failed after its installation, or the declaration was false, and the former members served. The rebuilt manifests then superseded theirs | A starting flush node compares each manifest that has had no owner with the store's newest copy, and exits if that is later. A second rebuild then keeps the rows. Since the [announcement](#ending-the-former-quorum), only a false declaration reaches this check |

## Ending the former quorum

Two of those faults still lost committed changes of the catalog: former members served after an abandoned rebuild, and a gateway that started beside them used their catalog.
Both had one cause. Nothing that the former quorum needs had to hear of the rebuild. The log nodes now have that role.

1. **Announcement.** The command reserves the generation, and passes it through the meta nodes' responses to the offers, because a log node that starts without a quorum has no server yet.
   It continues once every log node that is not named has stored it. It then reads the copies and the manifests again, because the former quorum could have changed them until then.
2. **Confirmation.** A gateway or flush node returns an answer of the meta nodes to its caller only if the log nodes have reported no later generation since its start, the answer's Raft term and its last lack of a quorum.
   It takes a majority of them, or those that answer within 0.5 s of the first. A node that reaches none asks them through a meta node. In a confirmed term, the cost is one atomic load. Status, drains and registration are exempt, so a former quorum can still answer a status, or accept a drain that is then forgotten.

| Option | Assessment |
|---|---|
| The announcement alone | Rejected on paper. The former quorum lasts until an offer reaches it, and without limit while the log nodes are down. Running gateways and flush nodes would commit meanwhile |
| Confirm once, at a gateway's start, and only for changes | Rejected on paper. It misses running gateways and flush nodes, and a description would still deny a collection that exists |
| Confirm in each Raft term only | Built first. Members that were paused can continue in their term, so a lack of a quorum now also ends a confirmation |
| Confirm each change | Rejected on paper. It adds a round trip to each seal, and stops every change of the catalog whenever the log nodes are down |
| A meta node serves only after a log node has confirmed it | Rejected on paper. The meta nodes could not start first, and a meta node cannot tell the reads of a status from those of a description |
| Every node stores the generation | Rejected on paper. It does not cover a new gateway, or one that was stopped during the rebuild |
| Flush nodes ask the object store | Not built. It would protect the segments from a named log node too, but is a second rule, and gateways have no access to the store |

A flush node that started beside a former quorum used to exit, which a test of the full suite hit just before that quorum ended. It now waits if the store has a later generation.

**Cost.** A gateway that starts or sees a meta failover while all log nodes are down cannot describe or change collections. An interrupted rebuild must be repeated, even if the lost nodes return.

### What no protocol can prevent

Take the named meta nodes and a gateway, out of reach of every node that has heard of the rebuild. Either they have never stopped, or they have returned together with a named log node.
They receive exactly the messages of a cluster in which the other nodes are dead and no rebuild has happened. That cluster must accept changes, because it has a meta quorum, and `veclog recover` must work with one log node.
They therefore accept them here too. Only a witness that both sides need could separate the two cases, and the declaration exists to continue without the named ones. The manual states this as its meaning.
The flush nodes' comparison of the manifests stays for this case, in which it saves the segments.

## Generations in brief

A [recovery](../docs/operating.md#a-lost-zone-or-node) creates a new etcd cluster whose revisions, owner epochs and manifest versions start far beyond the lost ones. Its first revision is its **generation**.
A process that sees a later generation restarts, one that sees an earlier generation ignores it, and a member of an earlier generation rejoins.
The log nodes store a generation before it is installed. After their start, a meta election or a lack of a quorum, gateways and flush nodes act on the meta nodes' answers only once the log nodes have reported no later generation.

## While all log nodes are down

After its start or a meta failover, a gateway refuses to describe or change collections until one log node answers. `status` and `drain` work.
