# A drop counted a learner towards its majority

**Found by** a code review (model-run). A test confirmed it.

**Symptom.** A second member failed during a move, so the placement named two new nodes. One of them counted as a voter, and the collection's name was freed while the two former voters could still commit for a partitioned gateway.

**Cause.** The placement recorded all sources of a redirected move, but only its last target.

**Fix.** It records the other targets too. The name is freed once no set of voters that the move can have has an unconfirmed majority. Counting every node as a possible learner needs no field, but blocks the drop when a source and a failed target are both down.

**Tests.** `TestDropCountsNoTargetOfARedirectedMoveAsAVoter` and `TestDeadMemberIsReplacedDuringAnotherMove`.
