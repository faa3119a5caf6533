# Tied facet values that resembled dates came last

**Found by** an independent model-run test.

**Symptom.** Of six article numbers with equal counts, 20240105 and 20240220 followed 98765432, and a `facet_limit` of 3 omitted them.

**Cause.** Ties compared whole terms, and a string that parses as a time has a later tag than other text.

**Fix.** Two strings compare without their tags. The merge's proof of exactness uses only counts and this one order, so nodes of two releases can answer together.

**Cost.** Two byte comparisons for each tie.

**Test.** `TestTiedStringsAscendByTheirBytesEvenIfTheyAreDates`.
