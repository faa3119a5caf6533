# A meta node whose peers were replaced could not rejoin

**Found by** an independent test of request histories (model-run). After a canceled drain, the node kept calling meta nodes that had been removed.

**Cause.** It added itself as a learner through discovered peers. Quarantining its data then erased their addresses, which left only `--meta-endpoints`.

**Fix.** The process keeps the endpoints of the last quorum that it saw. We first also read them from the quarantined `member.json` at a start, and removed that: in a copied directory it names the original cluster's nodes.

**Test.** `TestMetaNodeRejoinsThroughDiscoveredPeers` failed before the fix.

**Cost.** None known.
