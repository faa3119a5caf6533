# A delete by filter ignored its retry age

**Found by** an independent model-run test.

**Symptom.** A delete by filter was resent after 375 s with a new ticket and that `retry_age_ms`. It deleted a row that had been inserted after its first success.

**Cause.** The lease counted only the transit time, on the reasoning that the caller had seen no success. But the log had forgotten the close of the call.

**Fix.** The binding and the lease count the retry age too. An attempt of any age still finds a recorded close. The clients state no age for this call, so their long deletes can still be retried.

**Cost.** A plain caller's resend fails from the age of 4 minutes, and needs a new `request_id`.

**Test.** `TestLateDeleteByFilterOfAPlainCallerChangesNothing`.
