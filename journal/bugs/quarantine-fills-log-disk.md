# A quarantined WAL keeps the space that its replacement needs

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** If a corrupt WAL fills a log disk to its reserve, the node never catches up, because it keeps that WAL. Enlarge the volume, or replace the disk while the other replicas are intact.

**Cause,** by reading. A leader sends nothing to a learner at its disk reserve (`isLearnerWithoutSpace`), and `isQuarantineObsolete` frees the space only once no replica is catching up.

**Test.** `TestNodeCatchesUpAfterTheQuarantineOfAWALThatFillsItsVolume`, expected to fail.
