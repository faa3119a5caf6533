# One faulty flush node or index object stalled an undrop

**Found by.** An independent test of the operator's tools (model-run), on d25c06e.

**Symptom.** An undrop was incomplete after 180 s while one flush node could not read, and after 150 s while reads of index objects hung.

**Cause.** Each flush node copied a fixed part. Index objects had no timeout, and the retries of segments.

**Fix.** A node that has finished its part copies the remaining shards 5 s later; two copies write equal bytes. An index object gets 10 s plus 4 s per MiB, after which the rest of the index is rebuilt.

**Tests.** `TestUndropCompletesWhileOneFlushNodeCannotReadSegments`, `TestCopyDoesNotWaitForIndexObjects`.

**Cost.** The last shards of a large restore may be copied by several nodes. A store outage of over 10 s can leave a backup without index files, with a warning.
