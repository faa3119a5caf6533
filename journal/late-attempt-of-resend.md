# A late attempt of a resend outlives the first call's entry

**Found by** an independent test of the [write tickets](write-tickets.md) (model-run). **Open.**

**Symptom.** A `request_id` was resent after 270 s. A gRPC proxy held that call's first attempt for 100 s, and it brought back 5 of 12 deleted rows.

**Cause.** The retry entry expires 5 minutes after the first call, and a duplicate does not renew it. The resend's age counts from its own start.

**Not yet attempted.** A duplicate would have to renew its entries through the log, before it is acknowledged. Writes with a `producer`, which the clients use by default, have no resends.

**Test.** `TestLateAttemptOfAResendChangesNothing` is expected to fail.
