# A readmission waits for a drained node

**Found by** an independent test of the log's fixes (model-run). **Open.** It is a cost of [the wider distribution of revocations](log-revocation-on-replaced-disk.md). d25c06e does not wait.

**Symptom.** An excluded log node misses the drain of another, which is then stopped. The excluded node returns while the meta nodes are down, and is not readmitted. After one more failure, its shards refuse writes and strong reads until the meta nodes are back.

**Cause.** A revocation needs the confirmation of every voter that either of the two nodes knows, also from an outdated membership.

**Failed attempts.** Each asked only the voters of the later membership.

1. That change alone could lose a write, as a script of the log simulation showed. The returned node restarts from a copy that precedes the revocation, and so again takes the drained node for a voter.
   That node returns without its replica and without the revocation. Its answer ended the verification, and the group elected a leader without the only holder of a write.
2. A restarted node then relied on an exclusion only once another voter reported its replica. We argued that a drained node with its replica names its successor, which is asked too.
   The successor can be drained as well, and [a write was lost](log-two-drains-lost-write.md) on real processes. The change to the revocation was undone.

With that entry's stricter verification, the change passes all our scripts. It stays undone, because two such arguments were wrong and we have no proof for a third: a removed voter's report does not show that its membership is outdated.

**Test.** `TestReadmissionDoesNotWaitForADrainedNode` is expected to fail, and does in all 100 seeds. It also requires that the wait ends with the return of the meta nodes.
