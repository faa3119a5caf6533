# Term builds yield to reads

**Problem.** At 35% of the search capacity, one filter on 20 absent attributes failed 41.5% of the next 20 s of searches. The first filters on a list attribute failed 32.3% of the searches that did not use it.

**Causes.** The first guess was that a build had the share of a whole class. It had more. It started a job for each turn of 2 ms, and the scheduler forgets a class without jobs. The build thus never paid for its time, and won the next dispatch after each read.
Searches without terms also shared the class of all filters. Those that waited for the build were exempt from the refusal of costly searches, so the gateway's gate saw a long queue, and refused other filters.

**Design.** No controller is new, and the exemption is gone.

- Builds, audits, large merges and fills of codes that no search has asked for share one job that lasts as long as the node, at the level of costly reads. Beside one saturated class they get a ninth of the cores, and they take all idle time.
- Flushes and the merges of flushed files keep their priority. Their work follows the writes, and a backlog would slow every filter.
- A search on an attribute in a large build has its own class and is declared costly, so the existing rule for costly searches refuses its excess.

One run each, with 2.4 million rows and two nodes of one core, on a busy machine:

| Event | Failed or slow, before | After |
|---|---|---|
| 20 absent attributes | 41.5% at 472 searches/s | 0% at 509 searches/s |
| First filters on a list: the other searches | 32.3% at 310 searches/s | 0% at 242 searches/s |
| The same: duration of the build | About 13 s | About 25 s |
| The same: failed first filters | 275 of 556 | 110 of 469 |

The changes were measured only together.

**Not built.** Making every search wait for the build, without a scan, would delay the filters that pass many rows, which need no terms. One pass for all new attributes would shorten a build of 20, but a shorter build at the old priority would still refuse searches. An absent attribute still gets a column for a week.

## Readiness

`Collection.LacksTerms` is the one definition: a running build has a gap in the shard. Moves, switches and `/readyz` after a load wait for it. A failed build does not count, because waiting would not end it.
A mirror may connect two clusters, so it copies the source's columns through the API, as the opaque `term_columns` of an index. A collection without a vector index has no shared columns, so its switch does not wait.
