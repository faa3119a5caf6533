# A slow resend of a Python call makes the next one fail

**Open.** Found by an independent model-run test, in one run. After a resend that took 400 s, an immediate further resend failed permanently with "request_id has expired, but a call has used it for these keys". It wrote nothing.

**Cause.** A resend requires the outcome of the last durable request, as proof of equal rows. It looks that request up first, so the cluster forgets it while the resend goes on renewing the progress record.

**Direction**, not tried. Renew that request with each record. One lookup before the final record would come too late.

**Test.** `test_resend_succeeds_after_a_resend_that_outlasts_the_retry_window`, expected to fail.
