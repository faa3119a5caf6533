# A second undrop replaced the `request_id` of the first

**Found by** an independent test's reading of the code (model-run), and reproduced against a meta node.

**Symptom.** Once the copy was complete, a repetition of the first request failed. Callers with a call ID were not affected.

**Cause.** A restore stored one source, and a request that joined it overwrote that.

**Fix.** From feature version 4, it stores a line for each of the last 8 requests. A new request after the end is still a conflict, because the collection may have been written since.

**Test.** `TestEachRequestThatJoinedAnUndropFindsItsResult`.
