# A key for only the alias was denied at a switch

**Superseded in part** by [one write identity](../one-write-identity.md). A ticket no longer names an alias.

**Found by** an independent test of aliases and write tickets (model-run). No release had tickets.

**Symptom.** A plain write with a ticket that was in flight at a switch got `PERMISSION_DENIED` (403) without a new ticket, if its API key did not cover the former target: 12 of 3,197 calls in 72 switches, with no fault.
In 3 of the 12, the error listed every row as refused, and the rows were in the former target at the end, presumably from a concurrent attempt.

**Cause.** The call's [claim](ticket-former-target.md) committed in the target, and the switch followed before its rows did. The attempt then resolved the alias again, and found that target outside its scope.
A resend was bound to it by the claim, and `findRecordedOutcome` only lets the key repeat a committed write.

**Fix.** An attempt whose ticket is current when it arrives keeps that target. For a resend, only the last option was built:

| Option | Assessment |
|---|---|
| An accepted claim authorizes the write | The claim covers the call's ID, not its rows. A key could store claims before the switch, and then write any rows to the former target, or test conditions on its rows |
| The denial carries a new ticket | An attempt that passed the scope check before the switch can still commit, so the call could reach both targets |
| The claim also covers the payload | A key could still prepare writes and apply them after the switch, and a condition would read rows outside its scope |
| Close the call's own ID | The ID would be invalid there after a switch back, and a producer's other writes would end too |
| **Fence the call in every log group, and issue a ticket if no shard has recorded it** | Its writes name a *parent* that is derived from the claim's identity, as those of a [delete by filter](abandoned-filter-delete.md) do. A plain write needed a new flag for that |

A ticket needs the answer "not recorded" from every shard, and a call that is younger than the retry tables' 4 minutes. A partly committed call is still denied, since it could only be completed outside the key's scope or in a second target.
Its row lists are now final. So is a resent delete by filter denied, which has no list of rows.

A first version gave the ticket only to the attempt that made the fence. With concurrent attempts and 150 switches, 6 of 13,996 calls then failed in another attempt, without a row or a ticket. Such an attempt now repeats the fence and the lookup.

A second independent test (model-run) still got a final error without a row or a ticket, in two ways:

| Trigger | Cause | Fix |
|---|---|---|
| One log node's link is late, and the timeout ends during the lookup | One shard's rejection took precedence over another's missing answer | For such a call, a retryable failure of any shard takes precedence |
| A switch back, and no quorum of meta nodes | A failed catalog read counted as "no switch" | The cached catalog is checked first, and a failed read is retryable |

**Measured** on a real cluster with 12 callers and 300 switches, in one run. None of 10,499 calls with sequential attempts failed. Of 9,114 calls with two concurrent attempts, 4 failed, each partly committed because the fence
ended its other attempt between two shards. No call reached both targets.

**Cost.** Each write with an alias's ticket and no `expected_id` is 41 bytes larger for each shard, and makes the leader track that shard's keys. The resend takes a commit in every log group.

**Tests.** `TestWriteWithAKeyForOnlyTheAliasCompletesAcrossASwitch`, `TestResendOfAFencedCallGetsATicketOrARetryableError` and `TestAttemptWithAKeyForOnlyTheAliasWritesItsRowsIfTheSwitchFollowsItsClaim`.
