# A paused query node was ready without a rebuilt text index

**Found by** an independent model-run test of the [rebuild](../analyzer-versions.md). A node that was paused while the others rebuilt an index passed `/readyz` as soon as it resumed.
When its mirror then stopped, keyword searches waited for its build: 1.6 and 2.1 s at 400,000 rows.

**Cause.** The readiness check remembered the ID of the index that it had found complete, and a rebuild keeps that ID.

**Fix.** It remembers the analyzer's version too.

**Tests.** `TestNodeIsNotReadyWhileItRebuildsAReadyTextIndex`.

**Cost.** None.
