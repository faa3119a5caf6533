# A timed-out gRPC response holds uncounted memory

**Found by** a review of the journal (model-run).

**Symptom.** After a response times out because its client does not read, up to 96 KiB stay queued without a reservation, until the client reads or disconnects.

**Cause.** grpc-go sends the status after the queued data, and the handler releases its reservation when it returns.

**Fix.** Open, and not attempted. Keeping the reservation would let a client that never reads fill the class; the stream has to be reset instead.

**Test.** `TestTimedOutResponseLeavesNoUncountedBytes`, an expected failure.
