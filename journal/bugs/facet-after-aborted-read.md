# A corrupt term file failed concurrent facet counts

**Found by** an independent model-run test of the [fix for corrupt term files](corrupt-term-file-crash.md), which had caused it. After one flipped bit in the file of a list, concurrent counts of that facet got a final 500.

**Cause.** A read now aborts at corrupt bytes. That left a counter's lists half opened, and its next batch opened them again. If another read had dropped the file meanwhile, the new routes pointed into the old slice.
The fix's own test sent one read at a time.

**Fix.** After an abort, a lookup or counter skips all further reads, and reports the corruption at its end.

**Tests.** `TestValueCounterDoesNothingAfterAnAbort`.

**Cost.** One atomic load for each batch.
