# A small malformed insert took exponential time

**Found by** `make test-fuzz`: `FuzzEveryRequest` read a map entry differently from the protobuf library. Reading the generated decoder then showed the worse case. d25c06e has both.

**Symptom.** A gRPC insert of 176 bytes took 2.2 s of a gateway's CPU and was accepted. Every further 6 to 8 bytes doubled that, and a timeout does not interrupt the decoder. No protobuf library writes such a request.

**Cause.** Our check of the wire bytes skipped the inside of a `Struct`. vtprotobuf checks neither the wire types of a map entry's fields, nor that they end within the entry.
An entry's value could therefore span all later entries, which were then decoded again after it, at every level.

**Fix.** The check covers the framing of every `Struct` and map entry. It also rejects their unknown fields, as in every other message, and a repeated key or value in one entry.
It is separate from the check of other messages, whose limit of 10,000 elements a valid list can exceed, and whose error paths would grow with the depth.

**Cost.** Decoding a row with four attributes takes 2.1-2.4 µs instead of 1.2-1.7 (three alternating runs on a loaded machine).

**Tests.** `TestMalformedMapsAreRejected` failed without the fix, and the fuzzer's input is a seed. A real gateway now refuses that insert at once.
