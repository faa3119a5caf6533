# Seams for a second index

## Problem

The vector engine is to be replaced, and a term index added beside it, by different people at the same time. The query node had no place for a second index:

- Shards and their loaders called `*liveindex.Shard` directly.
- The choice of a method was divided between `runSearch` and four `Plan` functions of the vector index, which also owned the list of methods, including the exact scans.
- An attempt reported its end in four booleans, a response and an error, whose precedence was the order of a `switch`. It passed partial hits to the next attempt through the query.

## Life cycle

`ShardIndex` has the calls that follow a replica, and `CollectionIndex` those for what the shards share. One file creates all indexes.

| Question | Options | Choice |
|---|---|---|
| How does a record reach an index? | `ApplyRecord` with a callback that applies it to the replica, as before; or a call before and one after | Two calls. Several indexes would nest their callbacks, and through an interface each closure is an allocation for each record |
| Where is memory counted? | For each shard; or for each collection | The collection. The lists span shards, and so may the files of a term index, so a shard's share would be invented |
| Is an index told of handoffs? | Yes; no | No. It names rows by position, and a background task can compare its coverage with a view |
| How does a search find a shard's lists? | By shard number inside the index; or a typed field beside the interfaces | The field. A shard can leave and return while a search holds its former view, and a lookup by number would pair that view with the successor's entries |

## Searches

There is no common interface for searching. The lists yield hits in the order of an estimate, a term index yields positions, and a masked scan of the lists needs both, so such an interface would have one implementation and fit no other.
The seam is the loop instead: `searchPlanner` returns a `plannedAttempt`, and `runAttempt` returns an `attemptOutcome`. The indexes report only their state, and the planner alone knows them all.
Attempts share nothing, which became possible once [the stages were deleted](page-token.md).

A method is a value of `querypb.SearchMethod`. That one value selects the code, the scheduler's class and the name in a [profile](search-profile.md).

The planner does not yet estimate matches, because nothing could provide the estimate. It learns that a filter is selective from a failed attempt, after 32,768 rejected rows or more.
An estimate belongs in `planFirstAttempt`. Ranking by text will also need a request without a vector, and a merge by score on the gateway.

## Cost

150,000 text embeddings on two query nodes, in three alternating runs on a loaded machine. The figures include the node's part of the profile.

| Query nodes' CPU time for one search, ms | Before | After |
|---|---|---|
| Top 10 | 1.28, 1.32, 1.29 | 1.28, 1.37, 1.27 |
| Grouped | 1.70, 1.66, 1.56 | 1.68, 1.64, 1.58 |

The write path gained two interface calls for each record, and was not timed.
