# A client lost its token after a fifth alias target

**Found by** reading the code, and shown by an independent test (model-run) on d25c06e.

**Symptom.** A client wrote through an alias to five targets within a second, and then missed its row in the first.

**Cause.** A session kept four collections for each name, and discarded the oldest.

**Fix.** Both clients keep a removed collection's positions for a minute. After one second, every read includes those writes anyway. That costs one token for each collection that left a name in that minute.

**Tests.** `TestSessionKeepsRecentPositionsOfEveryFormerTarget`, and its namesake in `test_session.py`.
