# Later scan pages dropped the first page's requirement

**Found by** three independent tests, of searches, clients and recorded histories (model-run), on d25c06e.

**Symptom.** While query nodes lagged, a scan whose first page was strong, or had another client's token, omitted acknowledged rows.

**Cause.** The cursor made a later page strong only if that request had neither `positions` nor `consistency`. Both clients add their session's token, which covers only the shards
already read, and Python always sends `"bounded"`.

**Fix.** The cursor's flag makes every later page strong. Storing the tokens in the cursor would avoid that, but makes its size proportional to the shard count; it was not built.

**Cost.** From the third page on, every scan of a client with a session is strong, which takes one request for log heads in each round of a page. It was not timed.

**Test.** `TestReadsMeetTheirRequirementWhileQueryNodesLag/later_pages_of_a_scan`.
