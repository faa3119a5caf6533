# Python's resend of another client's request wrote its rows again

**Found by** an independent test of the clients (model-run).

**Symptom.** 3,000 rows were inserted over HTTP with a `request_id`, and deleted. A resend through Python failed as invalid and brought 2,000 of them back.
The same test found that 1,000 rows with long lists exceeded 64 MiB, and that `timeout=math.inf` made a read hang.

**Cause.** Python split the call into requests of 1,000 rows with derived IDs, which the log had never seen, and sent them concurrently. The split ignored the encoded size, and the timeout overflowed gRPC's deadline.

**Fix.** A call with a `request_id` is split only at the API's limits, and its first request goes alone, so a reused ID writes nothing. A request above 64 MiB is halved. A derived ID above 512 bytes is hashed. Timeouts are capped at about 30 years.

**Tests.** `test_resend_of_another_clients_request`, `test_reused_request_id_of_a_large_write_writes_nothing`, `test_request_above_the_size_limit_is_split` and `test_infinite_timeout`.

**Cost.** Such calls send requests of up to 64 MiB instead of 4. A resend of a call that the previous release's client had split is refused as invalid. Throughput was not measured.
