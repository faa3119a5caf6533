# A meta node cannot join beside a member that applies nothing

**Found by** an independent test of this round's fixes (model-run). With the volume of one of three meta nodes frozen, a fourth exited at each of 40 starts with "member count is unequal". It joined within 1 s once the frozen node was drained. With five voters, a node with a replaced disk starts under its removed member ID, stops and joins again without end. d25c06e does the same.

**Cause.** A joining etcd member reads the member list from the first peer URL, in sorted order, that answers. A member with a hung disk, or without links to its peers, answers with a list that lacks the new one.

**Wrong guess.** We first left this open, because etcd offers no way to choose that peer, and refuses an initial cluster that omits one.

**Fix.** The peer's side is ours. A member now answers the request for its list only after a linearizable read, and otherwise fails it within 3 s, on which etcd asks the next peer. A stale member of 362a797c still causes the exit.

**Test.** `TestMemberJoinsBesideOneThatAppliesNothing` fails without the fix. It has a real member that receives no Raft message, and replaces a test whose mock returned the stale list itself.
