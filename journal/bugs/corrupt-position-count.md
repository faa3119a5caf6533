# A corrupt position made a count include a deleted row

**Found by** an independent model-run test.

**Symptom.** After a delete and a compaction, one bit of a cached segment flipped, so that a row's position equalled the dropped one. Strong counts included the deleted row, without an error.

**Cause.** The term index still lists a dropped position, and a view calls it live if a segment stores it. Only absence was verified. Searches and scans verify the row that they find,
but a count that the index decides reads no row. Facets of such counts and the statistics of a text did the same.

**Fix.** `LivenessTester` copies the 32 positions around a row, verifies them against the checksum that scans already use, and answers the next positions from that copy. The statistics use the tester too.

**Cost.** Only for segments from which a compaction has dropped rows. These are CPU microseconds of one node with 200,000 rows in such segments, in three alternating runs on a busy machine.

| Share of the rows that match | 7578b9bf | Now |
|---|---|---|
| 0.1% | 25-34 | 43-58 |
| 1% | 163-258 | 430-509 |
| 10% | 3,470-4,250 | 4,120-4,360 |
| 90% | 14,800-17,600 | 10,300-13,100 |

A scattered match thus costs about 0.1 µs more, and dense matches cost less, because one search serves 32 rows. Facets, filtered searches and keyword searches stayed within the noise.

**Test.** `TestCorruptPositionRevivesNoDeletedRow`, whose count fails without the fix.
