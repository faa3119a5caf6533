# An attribute declared as a string sorted by times

**Found by** an independent model-run test.

**Symptom.** An ordered scan of article numbers put 10010101 to 10010131 last, because they are also the days of January 1001.

**Cause.** Query nodes do not know the declarations, and ordered every string that parses as a time by its instant.

**Fix.** For a declared `string`, the gateway asks for an order by bytes, which has a kind of term column of its own. The column of values could not serve, because it keeps such strings
in a second range. All nodes of a page must agree, so the order changes at feature version 6, and a cursor keeps the order of its first page. Filters still compare two times as instants, as documented.

**Cost.** The first such scan after the upgrade builds the new column, and the old one expires after a week. The cursor has a new version. A `string` that holds times with different offsets no longer sorts by instants.

**Tests.** `TestDeclaredStringsAscendByTheirBytesFromFeatureVersion6` and `TestFacetsAndOrderedScansEqualAPlainEvaluation`.
