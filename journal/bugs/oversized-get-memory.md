# An oversized get held uncounted memory

**Found by** a review of the journal (model-run); it had been reasoned, not observed.

**Symptom.** A get reserved at most 64 MiB, but its query nodes could together return 330 MB before the gateway rejected the response.

**Cause.** The reservation stopped at the limit of one response, and every query node was allowed all of it.

**Fix.** A get reserves the estimate of all its rows, and allows each node the share of its keys. A get whose rows exceed the estimate therefore repeats sooner. Searches and the reads of conditional writes keep the earlier rule.

**Test.** `TestGetReservesWhatAllQueryNodesMayReturn`.

The first version computed a call's share on that call's goroutine, which the race detector reported under load.
