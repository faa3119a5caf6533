# A key for only the alias is denied at a switch

**Found by** an independent test of aliases and write tickets (model-run). No release had tickets. **Open.**

**Symptom.** A plain write with a ticket that is in flight at a switch gets `PERMISSION_DENIED` (403) without a new ticket, if its API key does not cover the former target: 12 of 3,197 calls in 72 switches, with no fault.
The message names an `expected_id` that the caller did not send. In 3 of the 12, the error listed every row as refused, and the rows were in the former target at the end, presumably from a concurrent attempt.
No call reached two targets. With the targets in the key's scope, none of 2,133 calls was denied.

**Cause.** The call's [claim](ticket-former-target.md) commits in the target, and the switch follows before its rows do. The claim binds every attempt to that collection, where `findRecordedOutcome` only lets the key repeat a committed write.

**Options.** None was built; these are arguments from the code.

| Option | Objection |
|---|---|
| An accepted claim authorizes the write | The claim covers the call's ID, not its rows. A key could store claims before the switch, and then write any rows to the former target, or test conditions on its rows |
| The denial carries a new ticket | An attempt that passed the scope check before the switch can still commit, so the call could reach both targets |
| The claim also covers the payload | A key could still prepare writes and apply them after the switch, and a condition would read rows outside its scope |
| Close the call in every log group of the former target, then issue a ticket if no row has committed | Looks safe, but is a new protocol step, and needs a rule for a partly committed call. There was no time to test it |

**Workaround.** Add the alias's targets to the key's scope.

**Test.** `TestWriteWithAKeyForOnlyTheAliasCompletesAcrossASwitch` is an expected failure. It also asserts that the claim authorizes no new row.
