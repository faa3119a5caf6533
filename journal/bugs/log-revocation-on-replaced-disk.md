# A replaced disk forgot the revocation of an exclusion

**Found by** the log simulation, at one of about 40,000 schedules, once its outages of the metadata lasted longer.

**Symptom.** A node without meta nodes revoked [its exclusion](log-restart-verification.md) of a peer on the third voter, whose disk was then lost and rebuilt. The two committed a write, both crashed, and the peer returned without its last frame.
It found the exclusion in the metadata and no revocation, did not wait, and the position was assigned again.

**Cause.** The node remembered by name who had confirmed the revocation.

**Fix.** It repeats the revocation after each return of a node, and checks for new peers every 50 ms instead of every 500 ms.

**Test.** `TestRevocationIsRepeatedOnAReplacedDisk` failed without the fix.

## The repetition could come too late

**Found by** the author of that fix, who took the window for about 100 ms. No random schedule showed it. A script of the log simulation does.

**Cause.** Nothing orders the repetition before the new replica's promotion. While the link between the revoking follower and the new disk is broken, the leader promotes the replica
and the call never arrives. The same two failures then assigned position 1 twice, whichever of the two nodes lost its frame.

**Fix.** Only the two nodes of an exclusion rely on it, and each reads its own report after a crash. Both now store the revocation before they exchange a Raft message. The other voters still store it, for a disk that is older than the revocation.
Binding an exclusion to the replicas that covered it was rejected on paper: it needs an entry for every group, and each repair would make a restart wait again.

**Cost.** Without meta nodes, a readmission takes one more call and two more syncs, and waits while the disk of either node hangs.

**Test.** Both cases of `TestRevocationHoldsWithoutItsRepetitionOnAReplacedDisk` failed without the fix.

## An older copy, or a second replaced disk, still lost a write

**Found by** the author of the second fix, as its limit, by reasoning. Scripts of the log simulation then showed it in four ways, and a test on real processes in the first.
In each, only one disk at a time loses writes, so all are within the fault model. The revoking node has no meta nodes throughout, and does not reach the third voter.

| The third voter lacks the revocation because | The node that restarts lacks it because |
|---|---|
| Its disk was replaced | It returns from a copy that precedes the revocation. Only the absent node had seen a later sync counter |
| Its disk was replaced | Its own disk was replaced earlier. It now loses only its last frame |
| It joined during the exclusion, in a move that only the excluded node knows | An older copy |
| It lost that frame, and has been verified since | An older copy |

**Symptom.** The restarted node and the third voter elected a leader without the only holder of an acknowledged write.

**Cause.** Only the revoking node distributed the revocation, to the voters that it knew and reached. Both earlier fixes added copies or repetitions, but did not tie the revocation to the right to vote.

**Fix.** A revocation is a fact that only ever makes a restart wait, so any node may pass it on.

- Each stream of Raft messages carries the sender's revocations ahead of its messages. They become durable with the first write that the messages cause, so a learner has them before it is promoted.
- A restarted node stores the revocations in its peers' reports before its verification ends.
- The revoking node also notifies the voters that the returned peer reports. A membership in which the two form a quorum needs one of them to commit, so one of them knows it, or acknowledges it together with the revocation.

**Cost.** Without meta nodes, a readmission also waits for the returned node's report, and for a voter that joined meanwhile. The first batch of a stream grows by one map entry for each pair of nodes that ever needed a revocation.

**Tests.** `TestRevocationReachesAReplacedDiskThroughTheLeader`, `TestRevocationReachesAVoterThatOnlyThePeerKnows`, `TestRestartRestoresALostRevocation` and, on real processes,
`TestRevocationHoldsOnAReplacedDiskAndAnOlderCopy` each failed without its part of the fix. The last one acknowledged a write in 3 of 3 runs without the holder of the previous one.

That fix caused two waits: [beside a slow disk](log-revocation-on-slow-disk.md) and [for a drained node](log-readmission-after-drain.md).
