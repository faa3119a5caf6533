# Reads used rows that they had verified before a wait

**Found by** a review of the readers of mapped rows, after [a merge of term files](term-file-changed-after-verification.md) had used bytes that changed after their verification. No run had shown it.

**Cause.** The [fault model](../cache-scrub.md) excludes a change between a verification and a use that are microseconds apart. Three readers could wait for any time in between.
A page that was evicted and read back changed meanwhile gave a wrong answer without an error. Full passes evict pages themselves, which makes the first step likely.

| Reader | Wait | Result | Test |
|---|---|---|---|
| A full pass verified 2,048 rows, and then evaluated its filter | For a core, before any row | A wrong count, or an omitted hit | `TestFullPassReportsRowThatChangesDuringAWait` |
| A scan verified its rows, evaluated its filter, and then copied the matches | The same | A wrong key or attribute, also for a delete by filter | `TestScanReportsRowThatChangesDuringAWait` |
| An export skipped the block of eight rows that it had verified last | For the receiver | Up to seven wrong rows | `TestExportReportsRowThatChangesDuringASend` |
| A search of the lists did the same for the rows that its filter rejected | For a core | An omitted hit | None: two consecutive candidates would have to share a block |

**Fix.** A core counts its waits, and `fieldVerifier` verifies a row again if that count has changed since. A read that does not wait verifies no more than before, apart from the matches of a search.
Verifying only after the use was rejected: a page that is read wrongly once, and correctly the next time, would pass.

**Found correct.** The responses of searches and gets copy their rows directly after verifying them, and deferred rows are verified again as they are sent.
The cached entries of a term are registered only after their lookup has reported no corruption, and a failed lookup leaves only additional entries, which the filter rejects.

**Limit.** An exact scan verifies a block of attributes at its first use in a batch of searches, and can read its keys again later to break a tie.
