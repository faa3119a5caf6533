# Writes with a request ID failed after a failover to an older cluster

**Found by** an independent model-run test, in 2 of 2 runs. A load balancer moved a running client to a promoted standby of 7578b9bf. Every write with a request ID then failed with "expected none because producer is set". The clients of 7578b9bf did not have this bug.

**Cause.** Both clients kept a ticket's `accepts_producer_with_request_id` forever.

**Fix.** That refusal clears the flag, and the write starts again without a producer, after a separate fence of the abandoned writes. Storing the flag with each ticket would not do: writes would fail until the next refresh, and behind a load balancer a ticket can come from another gateway.

**Cost.** One refused attempt after the move. The clients recognize the refusal by its text, which cannot change in a released gateway.

**Tests.** `TestWriteWithRequestIDContinuesOnAnOlderGateway` and `test_write_with_a_request_id_continues_on_an_older_gateway`.
