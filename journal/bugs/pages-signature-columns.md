# Pages that depended on a mirror's signature columns

**Found by** an independent test of searches (model-run). With filters on 24 attributes, 11 to 16 of 480 queries repeated a hit in four pages of an idle collection.

**Cause.** A search that had read too many rows became an exact scan. Rejected rows counted, and their number depends on which 16 columns a mirror holds and on dead entries.
One mirror thus ranked exactly, and the other approximately. Grouped searches had the same mistake: they chose between a deeper and a new round by the number of scanned entries.

**Fix.** Too many rejections now change only the method. The search starts again, and applies the filter while it scans the lists, so rejected rows take no memory.
A pass over the stored rows preselects them. Only the number of rescored rows, which depends on live rows alone, still leads to an exact scan.
Grouped searches estimate the scanned entries from the live rows.

Equal columns on all mirrors would not suffice, because columns also change between pages. Removing the limit would leave the memory of a search unbounded.

**Tests.** `TestPagesOfASelectiveFilterAreTheSameWithoutSignatures`, `TestGroupedPagesAreTheSameWithoutSignatures`. The original case now has 0 of 480.

**Cost.** The first version preselected only by the attribute indexes, and read all other rows in scattered order on one core. With 200,000 rows and a `contains` filter,
the median search took 172-227 ms instead of 41-55 ms, and at 4 million rows searches timed out. [selective-filter-timeout](selective-filter-timeout.md) has the correction and the present cost.
