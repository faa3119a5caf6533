# The Go client sent an empty position

**Found by** reading the code (model-run).

**Symptom.** A read with `WithPositions(err.Position)` was invalid if the failed write had no durable row, because that token is then empty.

**Fix.** The option ignores empty tokens, as the Python client does.

**Test.** `TestEmptyPositionIsIgnored`.
