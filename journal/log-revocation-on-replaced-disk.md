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

**Limit.** By reasoning, a loss remains possible if all of these coincide: the metadata is outdated, the third voter's new disk was never notified, one of the two nodes is absent,
and the other starts from an undetected copy that is older than the revocation, or from a disk that was itself replaced and never notified.

**Test.** Both cases of `TestRevocationHoldsWithoutItsRepetitionOnAReplacedDisk` failed without the fix. It has not been forced on real processes.
