# A corrupt position ended a query node during a filtered scan

**Found by** `TestMarketplaceUnderFaults`, 40 ms after it had flipped bits in the cache files of a running query node. No release has the bug, and no answer was wrong.

**Symptom.** The node panicked with `index out of range [39] with length 16` in `termindex.Mask.TestRows`.

**Cause.** A filtered exact scan reads the positions of each panel and tests them in the term index. It reported a checksum mismatch of those positions, but then used them.
The high bits of a corrupt position became the shard index of its row ID.

**Fix.** `ReadPanelPositions` returns the mismatch, and the scan tests no position of that panel. The report already failed the search.
Every other row ID comes from the term index, the lists, or a row that was found or verified by its position. `TestFilteredScanTestsNoCorruptPosition` panics without the fix.
