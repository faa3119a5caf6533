# An exception from a signal handler can leave a Python client unusable

**Open.** Found by an independent model-run test, with a [wait that had no deadline](write-waits-for-blocked-worker.md). With that fixed, 11 of 1,987 interruptions at random times made the next write fail at its timeout. The client of 7578b9bf hung once in three runs, at an unknown location.

**Cause.** The handler can raise at the start of `Condition.__exit__` inside grpcio, so the main thread keeps a lock of the channel. Every other thread that uses the channel then blocks, without a deadline.

**Direction**, not tried. Use grpcio only outside the main thread, which costs each call a thread switch, or replace the channel after such an exception.

**Test.** `test_client_writes_after_an_interruption_inside_grpc`, expected to fail.
