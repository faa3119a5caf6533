# A hybrid search is refused below the response limit

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** A hybrid search with large rows can get a 400 for a response of only 23 MB. Lower `top_k` or `candidate_count`, or return fewer attributes.

**Cause,** by reading. `divideCandidates` sends the content of twice the hits, or of all candidates, and the query node applies the public limit of 64 MiB to that internal message.

**Test.** `TestHybridSearchWithinTheResponseLimitIsAnswered`, expected to fail.
