# One lost disk ends the quorum of two meta nodes

**Found by** an independent test of the core (model-run). After a drain of one of three meta nodes, another returned with an empty disk. The quorum never came back, although the third had all the metadata. d25c06e does the same.

**Cause.** A node with a lost disk rejoins under a new member ID, which needs a quorum of the others. One of two is none.

**Fix.** A drain that would leave two voters is refused, one drain of two nodes takes three to one, and the status reports two. [`veclog declare-lost`](../meta-recovery.md) restores the quorum and keeps the logs. These options were considered before:

| Option | Assessment |
|---|---|
| The intact node restarts with etcd's `--force-new-cluster` | etcd drops the entries that this node does not know to be committed. If the lost node was the leader, those include acknowledged changes |
| The empty node keeps its member ID | Safe if the cluster really has two voters, because both votes are needed and the other has every committed entry. But that one may have stored the promotion of a third without applying it. It would have to prove otherwise, and the checks of a start would have to admit an empty voter. This is left to try |
| Refuse the drain | Growing from one node and shrinking to one also pass through two |

**Tests.** `TestNoDrainLeavesTwoMetaVoters` and `TestMetadataIsRecoveredAfterOneOfTwoMetaDisksIsLost`.
