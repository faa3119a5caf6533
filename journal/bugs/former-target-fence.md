# An abandoned write could commit after its alias was switched back

**Found by** reading the code (model-run), and then reproduced by its test.

**Symptom.** A producer gave up a write through an alias, and the alias was switched. The producer then closed, or had a later write confirmed. After a switch back, the abandoned attempt was applied.

| Cause | Fix |
|---|---|
| If the API key did not cover the former target, `CloseProducer` succeeded without a commit | It commits a sequence fence above every sequence. A close would also free the entries, but would let the key replace the retry entry of a `request_id` outside its scope |
| With such a key, the repeat of a committed write succeeded without its sequence fence, which the clients took as proof | It commits the fence like any write |
| After a deletion of the alias, `CloseProducer` found no collection | `expected_id` alone selects one that the key covers |
| The Go client forgot a collection at `NOT_FOUND`, which such a key gets from a former target | It keeps the record, as the Python client did |

**Cost.** A key for an alias can fence a producer whose ID it knows in a former target. A Go client keeps one small record for each collection ID that it has written to, and sends each a close.

**Tests.** `TestProducerWithAKeyForOnlyTheAliasIsFencedInTheFormerTarget` and `TestAbandonedWriteIsClosedAfterNotFound`.
