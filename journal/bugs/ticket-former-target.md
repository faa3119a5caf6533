# A write ticket sent new writes to an alias's former target

**Superseded in part** by [one write identity](../one-write-identity.md). A ticket no longer names a collection or an alias.

**Found by** an independent test of the [write tickets](write-tickets.md) (model-run). No release had it.

**Symptom.** For up to a minute after a switch, an HTTP writer that followed the manual wrote to the former target.

**Cause.** The ticket's collection was the default `expected_id`, which can select a former target. One ticket serves many calls, also those that start after the switch.

**Fix.** Such a ticket is refused, and the error has one for the current target. That costs a plain writer one resend after each switch.

**Test.** `TestTicketSendsNoWriteToTheFormerTargetOfAnAlias`.

## A resend reached both targets

**Found by** another independent test (model-run).

**Symptom.** A write whose response was lost before the switch was applied to both targets, and a delayed attempt was accepted after a rollback of the alias.

**Cause.** The refusal neither looked up nor recorded anything in the ticket's collection, and a ticket became valid again when its collection did.

**Options.** A lookup of the `request_id` alone misses an attempt that has resolved the alias and not yet reached the log. Recording the refusal in the claim of the `request_id`
would make that ID invalid in its own collection after a quick rollback, and would not cover producers. Neither was built.

**Fix.** The ticket holds the revision of the alias's last switch. The first attempt of a call commits [one claim](../../docs/formats/ticket.md) for that revision in the ticket's collection, which accepts or refuses all of its attempts.
A first version skipped the claim once the alias had been deleted, which erases its former targets; an independent test (model-run) then saw writes reach both. Now an accepted call still completes there.
The claim is still skipped if the caller's API key does not cover that collection, because a forged ticket could name any; a resend [then fails](resend-after-undrop.md).

**Cost.** One more commit and retry entry for each plain write through an alias that has a ticket and no `expected_id`. While the former target's log is unavailable, a ticket from before the switch
gets a retryable error instead of a new ticket. An API key for the alias can record that claim in a former target.

**Tests.** `TestLateAttemptAfterAnAliasRollbackChangesNothing`, `TestWriteThatIsResentAcrossAnAliasSwitchReachesOneTarget` and `TestAttemptThatWaitsInAGatewayThroughAnAliasSwitchReachesOneTarget`.
