# The resend of a long Python call wrote its first rows again

**Found by** an independent model-run test.

**Symptom.** An insert with a `request_id` took 400 s. Its immediate resend revived a row that had been deleted meanwhile.

**Cause.** Each request of the call has its own ID, which the log forgets 5 minutes after that request.

**Fix.** The call [records its progress](../abandoned-calls.md#a-long-python-call), and a resend only looks the durable requests up. It fails if the cluster remembers none of them, because nothing then shows that the rows are the same.
It also fails if it cannot list the `skipped_keys` of a forgotten request. That entry has the costs.

**Tests.** `test_resend_of_a_long_call_writes_no_request_that_the_cluster_has_forgotten`. The mock gateway of `test_call_with_a_request_id_is_split_as_by_earlier_releases` now answers the lookups.
