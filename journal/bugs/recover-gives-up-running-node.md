# A recovery gave up a running log node

**Found by** an independent model-run test. With one broken link, from the operator's command to an intact log node, `veclog recover --accept-data-loss` lost 100 of 200 acknowledged rows and exited with 0.
If the command reached no log node, it replaced a healthy collection by its flushed rows.

**Cause.** Any node that did not answer the command counted as lost, although its lease showed that it was running.

**Fix.** The command asks a silent node again while that has a lease, for up to 9 s, and then fails and names it. That applies to the plan and to the check before the publication.
A first version only waited for the lease to end, and so refused a node that had been starting during the first request. Three existing tests caught that.

**Tests.** `TestRecoverRefusesToGiveUpALogNodeThatOnlyItCannotReach`.

**Cost.** Up to 3 s after a node has just stopped. A node that has a lease but cannot read its disk must be stopped first. A running node that reaches neither the command nor the meta nodes still counts as lost.
