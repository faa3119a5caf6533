# Python suppressed a signal handler's TimeoutError

**Found by** reading the code, in an independent test of the clients (model-run).

**Cause and fix.** A blocking wait ignored `TimeoutError`, which `concurrent.futures` raises at a timeout, so an application's alarm did not end a call. It now uses `concurrent.futures.wait`, which raises nothing.

**Test.** `test_timeout_error_of_a_signal_handler_ends_a_wait`.
