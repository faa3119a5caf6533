# An alert ignores HTTP calls that end at their caller's timeout

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** `VeclogRequestsFailing` ignores HTTP calls that end at a caller's timeout below the gateway's 10 s. Add the code `Canceled` to the rule.

**Cause,** by reading. HTTP libraries send no deadline and close the connection. `Method.Serve` records that as `Canceled`, however long the call has waited, and the rule does not count that code.

**Test.** `TestFailureAlertCountsHTTPCallsThatEndAtTheCallersTimeout`, expected to fail.
