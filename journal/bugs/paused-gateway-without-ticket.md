# A write without a ticket applied again after its gateway's pause

**Found by** an independent model-run test, and admitted in [one-write-identity](../one-write-identity.md).

**Symptom.** HTTP deletes with a `request_id` and no ticket waited 400 s in a paused gateway. Their resends had succeeded elsewhere, and the late attempts deleted the rows that were inserted since.

**Cause.** eb0fd54e removed the gateway's detection of its own pauses, which 362a797c had, and gave the test's delete a ticket.

**Fix.** The detector is back, in `gateway/identity/pause.go`. It cannot see a delay in a link or a proxy; only a ticket covers that.

**Cost.** After a pause of over 45 s, a gateway refuses writes without a ticket for 5 s, retryably.

**Test.** `TestLateAttemptsOfSuccessfulWritesChangeNothing` has its case without a ticket again, which must get 503, beside the one with a ticket.
