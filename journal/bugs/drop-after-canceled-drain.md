# A pending drop waited for a removed log node after `drain --cancel`

**Found by** a reading of the code in an independent test (model-run). It was not run on a cluster.

**Cause.** `confirmRemovedNodes` counted only nodes that still had their drain mark. If the group needed that node for its majority, the name was never freed.

**Fix.** It counts each node of the placement that has no record, because only a drain deletes one.

**Test.** `TestDropCountsARemovedNodeAfterItsDrainIsCanceled` fails if only nodes with a drain mark count.
