# A client lost its token after a fifth alias target

**Found by** reading the code, and shown by an independent test (model-run) on d25c06e.

**Symptom.** A client wrote through an alias to five targets within a second, and then missed its row in the first.

**Cause.** A session kept four collections for each name, and discarded the oldest.

**Fix.** Both clients keep a removed collection's positions for a minute. After one second, every read includes those writes anyway. That costs one token for each collection that left a name in that minute.

**Eviction of the current target.** A reading of the code (model-run) suspected that late responses could evict the token of the alias's current target. They can, but no write is missed:
the response of the next read reveals that target, and the read is repeated with the kept token.

One interleaving did miss it, in a unit test of each client's session and never on a cluster. A read merged its response, and then asked whether any collection of the name had unsent positions.
An eviction between those two steps hid the answering collection. The check now takes that collection itself.

**Tests.** `TestSessionKeepsRecentPositionsOfEveryFormerTarget`, `TestReadThroughAnAliasSendsTheEvictedTokenOfItsCurrentTarget`, which passes without the second fix, and
`TestReadIsRepeatedIfItsCollectionIsEvictedDuringItsResponse`. Python has the same three.
