# A write ticket sent new writes to an alias's former target

**Found by** an independent test of the [write tickets](write-tickets.md) (model-run). No release had it.

**Symptom.** For up to a minute after a switch, an HTTP writer that followed the manual wrote to the former target.

**Cause.** The ticket's collection was the default `expected_id`, which can select a former target. One ticket serves many calls, also those that start after the switch.

**Fix.** Such a ticket is refused, and the error has one for the current target. That costs a plain writer one resend after each switch.

**Test.** `TestTicketSendsNoWriteToTheFormerTargetOfAnAlias`.

**Still open.** Another test (model-run) showed that the refusal neither looks up nor claims the `request_id` in the ticket's collection. A write whose response was lost before the switch is therefore applied to both targets,
and a delayed attempt is accepted after a rollback of the alias: `TestLateAttemptAfterAnAliasRollbackChangesNothing`. `expected_id` avoids both.
