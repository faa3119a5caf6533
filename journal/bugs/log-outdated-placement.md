# A leader with an outdated placement undid a move

**Found by** a code review (model-run). A scripted simulation confirmed it.

**Symptom.** A node that had lacked the meta nodes throughout a move became the leader. It added the move's source again and removed its target, although the source could have been reported as drained.

**Cause.** Each leader moved the membership towards whichever placement it knew.

**Fix.** The membership records the revision of the placement that its last change followed, and a leader with an older one changes nothing. A leader of an earlier release ignores the field.

**Cost.** Such a leader also repairs no lost replica until it reaches the meta nodes.

**Test.** `TestLeaderWithAnOutdatedPlacementUndoesNoMove` failed without the fix.
