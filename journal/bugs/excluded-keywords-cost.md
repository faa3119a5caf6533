# Excluding 200 keywords read the collection 200 times

**Found by** an independent model-run test. On 300,000 rows, `!attributes.keywords.exists(k, k in [...])` with 200 values cost an exact search 1,850 ms of CPU time and a count 2,400 ms. Release 362a797c took 16 and 176 ms.

**Cause.** Each excluded value became "all lists, minus those with this value", and the selector intersected those differences.

**Fix.** Differences with the same first operand are merged into one that subtracts the union. That also covers a chain of `!("x" in ...)`.
One run on a busy machine then measured 30 ms for the search and 28 ms for the count.

**Tests.** `TestExcludedElementsBecomeOneDifference`.

**Cost.** None known. The search still takes about twice as long as in 362a797c, on figures from different runs.
