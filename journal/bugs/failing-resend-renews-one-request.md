# A failing resend of a large Python call renewed only its first request

**Found by** an independent model-run test, in 2 of 2 runs. An update of 2,000 rows committed, and was canceled before it had written its [progress record](../abandoned-calls.md#a-long-python-call). It was resent through 375 s without query nodes. The first resend afterwards undid a later update of 1,000 rows.

**Cause.** No request starts after one has failed, so nothing renewed the committed requests beyond the record.

**Fix.** After a retryable failure, the call finds which of its unsent requests have a bound ID, which needs neither their rows nor a query node. It stops at the fourth unbound one. It then looks the bound ones up, which renews them and writes nothing.

**Cost.** A failed call with a request ID makes four more small lookups, and ends at least 1 s later if the log does not answer. During an outage of the query nodes, each four unrecorded requests add about 1 s to a resend.

**Limit**, from the code: a successor does not know the bindings of its predecessor, so a resend that fails after a switch renews no such request.

**Test.** `test_failing_resend_renews_the_requests_of_an_earlier_call`.
