# An ordered page reads far more than its rows if a range filters its attribute

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** The first page of an ordered scan with a range filter on the same attribute reads far more than its rows (35-119 ms instead of 1 ms, over 600,000 rows).

**Cause,** by reading. `rangeReader.readAllValues` starts at the column's first value, whatever the filter's bounds. It quadruples the range while that has no match, and then reads the first range with matches completely.

**Test.** `TestOrderedPageWithARangeOfItsAttributeReadsAboutItsOwnRows`, expected to fail. It counts about 9,900 rows read for a page of 20, among 20,000.
