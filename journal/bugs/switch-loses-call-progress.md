# A switch lost the progress record of a long Python call

**Found by** an independent model-run test, in 2 of 2 runs. An insert with a request ID took 400 s. Its first key was deleted, the alias was switched, and the call was resent at once. The key was back.

**Cause.** The client detected its [record](../abandoned-calls.md#a-long-python-call) by a mismatch of the record's binding. A successor asks its predecessors only for the rows of an equal request, so the count was 0, and the requests that the source had forgotten were new.

**Fix.** If the ID is not bound, the client also looks the record up with its own payload. That lookup alone would not do, because in the record's own collection it needs a query node, and a plain insert does not.

**Cost.** A new call of N requests makes about 2 log2(N) small lookups instead of log2(N).

**Test.** `test_resend_of_a_long_call_finds_its_record_after_a_switch`.
