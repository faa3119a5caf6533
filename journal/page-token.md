# Pages only by token

## Problem

[Pages by `offset` alone](result-pages.md) repeat no hit only if every search of one query misses the same neighbors. That requirement had spread through the search path,
one mechanism for each counterexample, and six tests of it were still expected failures. [The request is ambiguous](bugs/pages-across-index-changes.md): two callers with different first pages send the same second one.

The requirement also ruled out any engine whose result depends on the order of arrival, such as one that groups near-duplicates.
A page token had solved the problem for callers who sent it, but a token of another query was accepted and returned the first page again.

## Options

| Option | Verdict |
|---|---|
| Answer `offset` alone by an exact scan | Correct in itself, but the first page was approximate, so the two still overlap. It also hides the cost of a scan |
| Keep the stages, and document the exceptions | That was the previous state |
| **Refuse `offset` without a token or `exact`** | Chosen. The refusal starts when the index is created, not when it is trained, so that it does not first appear in production |

An index can be created between the validation and the search. A request by `offset` alone is therefore always sent to the nodes as exact.

## What was deleted

The change removed about 1,650 lines and added 800, counting tests and documents but not generated code.

| Mechanism | It made equal |
|---|---|
| Stages, with a bit for each in every hit | A later page's idea of the earlier ones |
| [Prefiltered lists](bugs/pages-signature-columns.md) | Mirrors with different signature columns |
| [Whole mirror sets](bugs/pages-beside-a-paused-node.md), a wait of up to 1 s, and `fresh_positions` | Searches while mirrors lag on different shards |
| [A call for each set](bugs/pages-identical-vectors.md) among duplicates and in grouped searches | The ways to divide a group of three |
| A [probe set](search-plan.md) in a group of three | The same |
| An estimate in place of the scanned entries, in grouped searches | Mirrors with different dead entries |

The probe set remains for searches of three or more calls, where it saves CPU time. The query's hash still chooses the set that computes it; a random choice would make a repeated search vary for no gain.

## The token's binding

The token has the collection ID and a hash of the fields that define the ranking. `top_k`, `exact`, `target_recall` and the output may change between pages. The filter is hashed as the caller wrote it, because the rewritten one can differ between releases.

A gateway of 362a797c refuses any other layout. Hiding the binding in an extra entry of the old layout does not work, because that gateway requires `offset` to be at least the number of entries.
Gateways therefore issue the old layout until feature version 5, and accept it without a time limit, since tokens do not expire.

## Gateways of 362a797c

They send `earlier_top_ks` for a page by `offset` alone, and drop hits that lack stage bits. A query node refuses the field with the message of the new gateway, which the old one passes on.
Setting every stage bit on an ordinary result would have looked like success, and repeated hits. `TestSearchesDuringARollingUpgrade` runs both releases in both directions.

## Measurements

150,000 text embeddings of 768 dimensions in float16, 24 shards, one caller, and three alternating runs on a machine with a load average of about 70 on 32 cores.
Cells are the query nodes' CPU time in ms for one search. The filters have no signatures.

| Search | Query nodes | 362a797c | After the deletion | With the filter first |
|---|---|---|---|---|
| Top 10 | 2 | 1.28, 1.18, 1.13 | 1.23, 1.21, 1.24 | |
| Grouped | 2 | 1.58, 1.48, 1.54 | 1.42, 1.52, 1.48 | |
| Top 10 | 3 | 2.14, 2.33, 2.32 | **2.45, 2.51, 2.54** | |
| Grouped | 3 | 4.26, 3.84, 3.54 | 3.26, 3.02, 2.40 | |
| `contains`, 75 matches | 2 | 76, 77, 78 | **142, 135, 153** | 61, 62, 63 |
| `contains`, 300 matches | 2 | 76, 81, 85 | **125, 120, 130** | 66, 71, 70 |
| `matches`, 300 matches | 2 | 729, 782, 768 | 279, 320, 335 | 336, 353, 334 |

**A wrong guess.** The entries on prefiltered lists showed an exact scan to be faster in every case, so they were first deleted without a replacement. Those figures were for 16 dimensions. While the lists serve, stored vectors have no codes,
and the scan read all 230 MB of them to evaluate the filter on a few. After too many rejections, the planner now has the scan evaluate a cheap filter first, and read only the vectors of its matches.
The last column is from a later run, in which 362a797c took 72-79, 84-86 and 760-776 ms.

**A group of three** takes about 10% more CPU time without a probe set, and its median latency falls from 5.2-5.7 to 4.7-5.0 ms. An [earlier run](search-plan.md) with 64 callers had found the probe set worse in both.
The simpler rule stays. Recall was 0.977-0.990 for the top 10 and the grouped searches, and varies as much between two codebooks of one build.

## What remains

- After too many rejections, a filter that needs the interpreter reads every vector, as does a grouped search whose full groups no signature excludes. Prefiltered lists read only attributes.
  That was not measured with vectors that exceed the memory, where it should be slower than before.
- A deep page still searches for `offset + top_k` hits, and its token grows with them.

## Properties of a token

A token belongs to its collection, `vector` or `key`, `filter`, `max_distance` and grouping, and is invalid with any other. Keep the query vector between pages, because an embedding model may not repeat it exactly.
After an alias switch, start again from the first page, or send `expected_id`.

A returned hit counts towards its group's `group_size` on all later pages, even after its row is deleted. The token grows by 11 characters for each hit, or 22 with `group_by`; `veclog batch-search` reads one that is too long for a command line.

With an index, the pages together meet the recall target. A neighbor that one page missed appears on a later one, so distances ascend only within a page.
