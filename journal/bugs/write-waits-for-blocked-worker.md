# A Python write waited forever for the worker of an interrupted call

**Found by** an independent model-run test, in 5 of 5 runs. A signal handler raised an exception at random times in large inserts. After 47 to 139 of them, the next delete, with a timeout of 1 s, was still blocked after 20 s.

**Cause.** A write [waits for the workers of interrupted calls](../abandoned-calls.md#one-rule-for-clients), and that wait had no deadline. The workers were blocked on a lock of grpcio that the exception had leaked.

**Fix.** The wait ends at the call's deadline, with a retryable `UnavailableError` that lists every row as refused. The [leaked lock](signal-leaks-grpc-lock.md) is still open.

**Test.** `test_write_behind_a_blocked_worker_of_an_interrupted_call_ends_at_its_timeout`.
