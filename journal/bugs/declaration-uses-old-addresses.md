# `declare-lost` calls the former addresses of log nodes

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** If the remaining log nodes have new addresses after a power loss, `declare-lost` can exit with 0 while they still wait. Run it again.

**Cause,** by reading. `resumeLogNodes` uses the catalog from before the meta quorum returned, and the nodes register their addresses only afterwards.

**Test.** `TestDeclarationReachesLogNodesAtNewAddresses`, expected to fail.
