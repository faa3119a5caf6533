# A feed wait outlived its key and its alias

**Found by** an independent model-run test. A `changes` call with a wait returned a row that was written after its key had been revoked. Through an alias, it returned a row of the former target,
or reported that it was caught up 13 s after a write to the new one.

**Cause.** The key and the name were checked only at the start of a call that can wait for a minute.

**Fix.** Both are checked again after the wait, and every second during it. If the name has another collection, the call starts again, so a cursor gets 410.

**Tests.** `TestFeedWaitEndsWithItsAliasTargetAndItsKey`.

**Cost.** One lookup in the gateway's memory each second for each waiting call.
