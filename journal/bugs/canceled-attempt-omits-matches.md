# A search omitted matches while the codebook was extended

**Found by** the model of `bench marketplace`, once in about 6,000 searches on four saturated cores: a result for two keywords had fewer than `top_k` hits, but lacked a preloaded row that passes the filter.
Its time was within about a second of the first extension. The cause was then found by reading the code, and the run was not repeated until it failed again.

**Cause.** A new extension cancels the running attempts of searches, so that they start again on the cheaper lists. A filter rejects every row once its context has ended.
The search of a few listed matches checked that context only before each 64 rows, so a cancellation among the last ones left an incomplete result without an error. The call itself was not canceled, and returned that result.

**Fix.** The selection of matches returns the error of its context. `TestCanceledSelectionOfMatchesFailsInsteadOfOmittingThem` covers that.
