# After two drains, a drained node confirmed a revoked exclusion

**Found by** an independent test of the log's fixes (model-run), in 2 of 2 runs on real processes. d25c06e lost the write too.

**Symptom.** An excluded log node missed two drains of its group's third replica, and was readmitted without meta nodes. It and the leader acknowledged a write and crashed, and it restarted from a copy that preceded the readmission.
The first drained node answered with its removed replica, and the second from an empty disk. The restarted node then voted for the current third voter, and the write was lost.

**Cause.** Since [an attempt to end a wait](log-readmission-after-drain.md), the revocation reached neither drained node. One voter's report of its replica sufficed to rely on the leader's outdated exclusion.
The first drained node gave that report, because it had not learned that its removal was committed. Its log named only the second, whose empty answer hid the current voter.

**Fix.** The attempt is undone, so the drained voter that the returned node knows must confirm the revocation, and the write is refused.
That alone left a path in the simulation: the node learns of both drains from another leader before the revocation, and its older copy forgets them.
A restarted node therefore also relies on no exclusion while a voter of a listed membership has answered without its replica. This rule only adds waits. We have no proof that it covers every chain of moves.

**Wrong guess.** The first script broke the current voter's links, and passed without the fix. It elected a leader once it paused that node, as the real test did.

**Cost.** The wait for a drained node is open again. A node that crashes during a move also waits for an excluded peer if one of the other voters has lost its replica.

**Tests.** `TestReturnAfterMissedDrainsLosesNoWrite` failed in both cases with two drains without the fix, and in one with only the attempt undone.
`TestDrainedNodeConfirmsNoExclusion` now drains after the revocation, and still fails if the verification accepts every report.

**Review of the edited tests** (model-run, not by their author). They are as strict as before. The history that `TestDrainedNodeConfirmsNoExclusion` lost is the case `one drain, return through the leader`.

| Revocation | Verification | Failing cases of the four | `TestDrainedNodeConfirmsNoExclusion` |
|---|---|---|---|
| Current | Current | None | Passes |
| The undone attempt | Before this fix | Both with two drains | Passes |
| Current | Before this fix | Two drains, through the target | Passes |
| Current | Accepts every report | Both through the target | Fails |
| The undone attempt | Accepts every report | All | Fails |

A throwaway script drew one to four missed drains, each drained node as absent, empty or intact, and the age of the returned node's copy. All 2,400 runs passed; before this fix it failed for two, three and four drains.
