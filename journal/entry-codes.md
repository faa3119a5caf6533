# The codes of filters belong to the lists

## Problem

A search by category scans only the entries that have the code of its terms. Those codes were [a cache that searches filled](filter-planner.md#postings-by-position-or-by-list), and that
named an entry by its index in a list. Every rewrite of a list made them stale, so each extension discarded them three times, and so did each sweep and each load of a shard.
In [`marketplace`](marketplace-time.md) a category then cost 11 ms instead of 3 for about 5 s, and the machine fell behind. The searches also paid for the upkeep, by reading the newest rows.

## Design

| Decision | Alternative | Why |
|---|---|---|
| The writer of an entry also writes its codes, under the list's mutex. They are part of the list's state | Carry the cache through rewrites | A moved row has its attributes at hand, and a rewrite copies the codes with the entry. No watermark, generation or relisting remains, and the locator takes no part |
| A code is one of 224 buckets of the attribute's sorted values | A dictionary of terms, and separate quantiles for ranges; or a hash | The code of a row needs no shared state. A frequent term has a bucket to itself, so one column serves terms and ranges. With a hash, a third of 100 categories would share a code (calculated) |
| Older rows get their codes in one pass over the lists, from the ordinals of the term files | Listing each term and locating its rows | A pass by list cannot race with a rewrite or a move. It reads only those rows that no file has |
| One byte for an entry. The further codes of groups are stored by code, 32 groups to a word | Two bytes, and a set of 32 bytes for a group | A search for a few codes reads a few words of a list's groups instead of all their sets |

The alternatives were not built, except for the previous ones. A column is replaced every 30 minutes, and when the rows have doubled, while its predecessor serves.
