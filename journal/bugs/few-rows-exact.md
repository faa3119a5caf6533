# An unfiltered search of 127 rows was not exact

**Found by** an independent test of searches (model-run). After deletes had left 127 indexed rows, 823 of 1,000 searches were approximate, and 56 omitted a neighbor.

**Cause.** Only a search with a filter scanned lists until it had 128 matches or all lists.

**Fix.** A search of views with fewer than 128 live rows does that too, also with `group_by`. Larger collections pay nothing.

**Test.** `TestUnfilteredSearchOfFewRowsIsExact`. The model test of the lists now requires it without a filter too. The original case has 0 of 1,000.
