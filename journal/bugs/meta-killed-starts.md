# Two killed starts discarded an intact meta disk

**Found by** reading (model-run), and reproduced by `TestKilledStartsDoNotDiscardAnIntactMetaDisk`.

**Cause.** To end a crash loop on undetected corruption, a member counted the starts that did not finish, and replaced its data after two. A supervisor that kills a node while it waits for a quorum raised the same count.

**Fix.** During a start, the Go runtime copies any crash report to a file in etcd's directory, and etcd's fatal errors panic. Only such a report, or an error from opening the data, counts.
Clearing the count at SIGTERM would have missed SIGKILL, and clearing it after some seconds would have missed a panic during a long replay.

**Tests.** `TestOnlyACrashedStartIsCounted` and `TestMetaNodeReplacesDataThatEtcdRefusesTwice` check that real crashes still count.
