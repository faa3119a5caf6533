# A timed-out gRPC response held uncounted memory

**Found by** a review of the journal (model-run).

**Symptom.** After a response timed out because its client did not read, up to 96 KiB stayed queued without a reservation, until the client read or disconnected. An export left a whole message.

**Cause.** grpc-go sends the status after the queued data, and the handler releases its reservation when it returns.

**Options.** Keeping the reservation would let a client that never reads fill the class. A handler cannot reset its stream, and closing the connection would end its other calls.

**Fix.** A unary response or an export's message is queued in chunks of 16 KiB, each once grpc-go has freed the previous one. What stays is therefore no more than a small response, which is never counted.

**Cost.** A `Get` of 3.2 MB from a gateway in the same process took 12.7 to 15.6 ms instead of 9.9 to 13.3 ms (three alternating runs of three series, load average above 100).
Query nodes send their large responses in the same way. Responses of up to 16 KiB are unaffected.

**Test.** `TestTimedOutResponseLeavesNoUncountedBytes`.
