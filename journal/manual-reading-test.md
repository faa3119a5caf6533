# A newcomer's reading of the manual

## Problem

A review found that much of the manual could not be followed without knowing the bug behind each sentence. It was then rewritten, with a glossary and a limit of 25,000 words. Its authors knew the code, so they could not judge the result.

## Method

A model that had seen neither the code nor this journal read the README and `docs/`, without the formats. It wrote down the guarantees, how retries work and what happens when a log node restarts,
and listed the passages that it could not follow. Only then did it compare its explanation with the code. The same reader made the corrections, and no second reader has tested them.

## Outcome

The three explanations contradicted nothing in the code, but two points about retries were guesses.

| Topic | What the reader could not follow | Correction |
|---|---|---|
| Guarantees | "Latest version" had come to mean both the latest write and an application's `version`. The tolerance of one faulty disk read like a further promise, and the wait after it had no reason | Each has its own sentences |
| Retries | How 5 minutes, 4 minutes and `retry_age_ms` relate, and what `lowest_pending_sequence` does. One step said to keep the ticket, and the next to replace it. The error with a new ticket is not marked as retryable | The steps give their reasons |
| A restart | The exclusion, and a replica that "supports" a log | The exclusion now continues the example with A, B and C |
| Glossary | It lacked leader, voter, replica, spill and flush call. "Mirror" named two unrelated things | Added, and distinguished |

The reader then ran the README, the tutorial, and the pages on text search, changes and filters as written. Every example of `text-search.md` failed with 404, because no step created its collection, and `TestDocumentedExamples` did not cover that page. It does now.
The others worked, including an alias switch, a failover within one cluster, and 24 filters from the page's examples. A mirror between two clusters was not part of this reading.

HTTP responses omit `facets`, `profile` and `score` unless they are requested. Writing `"facets": []` was rejected, because a plain count would then differ from that of 362a797c for no gain. The API page now names these exceptions.

## Promises that became weaker since 362a797c

| Promise | Gain for users |
|---|---|
| Restarts and compactions no longer leave an approximate result unchanged | [Near-duplicates share an entry](index-groups.md) |
| Pages by `offset` alone are refused with an index | [They could repeat and skip hits](page-token.md) |
| A meta node that loses power within 10 minutes of another's failure waits for it | [A zone that returns from a partition restores the quorum](two-intact-zones.md#a-partition-conflicts-with-a-reboot) |
| A paused gateway no longer refuses a late write without a ticket | None by itself: [one mechanism was deleted](one-write-identity.md#what-users-lose), and tickets cover every delay |
| A large query node is replaced after up to 10 minutes | [A reboot moves no shards](large-nodes.md) |

Each has an upgrade step in the changelog.
