# Python's resend of another client's request wrote its rows again

**Found by** an independent test of the clients (model-run).

**Symptom.** 3,000 rows were inserted over HTTP with a `request_id`, and deleted. A resend through Python failed as invalid and brought 2,000 of them back.
The same test found that 1,000 rows with long lists exceeded 64 MiB, and that `timeout=math.inf` made a read hang.

**Cause.** Python split the call into requests of 1,000 rows with derived IDs, which the log had never seen, and sent them concurrently. The split ignored the encoded size, and the timeout overflowed gRPC's deadline.

**Fix.** The first request of a call with a `request_id` goes alone, so a reused ID writes nothing. If the ID is in use, the call is resent as one request. A request above 64 MiB is halved. A derived ID above 512 bytes is hashed. Timeouts are capped at about 30 years.

**Failed attempt.** Splitting such calls only at the API's limits broke large updates, and resends between the two releases of this client, as an independent test (model-run) showed.

**Tests.** `test_call_with_a_request_id_is_split_as_by_earlier_releases`, `test_resend_of_another_clients_request`, `test_reused_request_id_of_a_large_write_writes_nothing`, `test_request_above_the_size_limit_is_split` and `test_infinite_timeout`.

**Cost.** The other requests of such a call wait for its first. Throughput was not measured.
