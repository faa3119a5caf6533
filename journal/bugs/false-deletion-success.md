# A deletion that removed nothing succeeded

**Found by** an independent test of the clients (model-run), on d25c06e.

**Symptom.** With one of two gateways down, about half of the purges with a wrong `expected_id`, and of the deletions of an absent snapshot, reported success.

**Cause.** Both clients took "not found" after any failed attempt as the effect of that attempt. Excluding unsent attempts would only have narrowed the guess.

**Fix.** With a [call ID](late-catalog-calls.md), the gateway knows whether an earlier attempt took effect, so the clients report its answer unchanged.

**Cost.** Before feature version 4, a deletion whose response is lost reports "not found" although it took effect. A plain drop is exempt: it has just found its collection, so that collection's absence after a failed attempt is a success.

**Tests.** `TestRetriedDeletionReportsItsTrueOutcome`, `TestEveryDropAttemptCarriesTheCollectionID` and `test_call_ids.py`.
