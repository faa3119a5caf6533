# A proxy's 403 makes meta nodes give up intact disks

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** If a proxy between meta nodes answers with 403, they take that for their removal, and the quorum does not return. Restart them, although the status recommends a rebuild.

**Cause,** by reading. etcd takes any 403 for its removal, and stops. `rejoinAfterFault` then treats the disk as unusable without confirming the removal. The test covers only the stop, so a fix in `rejoinAfterFault` needs a test of whole nodes instead.

**Test.** `TestMembersOutlastAProxyThatAnswersWith403`, expected to fail.
