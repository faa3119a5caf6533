# An abandoned alias switch without a call ID undid a later rollback

**Found by** an independent test of the [switch in two transactions](alias-switch-back-token.md) (model-run). That change had caused it.

**Symptom.** Beside a dead gateway, the command of d25c06e lost its gateway to a partition during a switch, and succeeded on another. A rollback then succeeded too.
When the partition ended, the first attempt switched the alias again, in 4 of 4 runs.

**Cause.** An attempt whose announcement was gone after its wait announced itself again. A [call ID](late-catalog-calls.md) stops that, but released clients send none.

**Fix.** Without a call ID, such an attempt fails retryably if it would still change the alias. That includes creating one that was deleted meanwhile. The script of the find now ends at the rollback's target in 4 of 4 runs.

**Cost.** Of two concurrent changes of one alias without call IDs, one can get 503: 164 of 450 did with three callers within 10 ms. The callers of `TestCatalogModel` now repeat after that error, as the clients do.

**Tests.** `TestAttemptWithoutACallIDUndoesNoLaterChangeOfItsAlias` failed before the fix.
The same independent test found that only an expected failure noticed if gateways ignored announcements. `TestGatewayWithOnlyTheAnnouncementDoesNotServeTheFormerTarget` fails with that check removed.
