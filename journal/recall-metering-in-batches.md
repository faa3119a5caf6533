# Comparing many samples in one pass

## Problem

The [recall meter](measured-recall.md) ran one exact search for each sample. On a node whose vectors exceed its memory, that read the whole disk for one sample, and replaced the page cache.
On a small cluster, it took 0.2-0.3 cores, and five seconds at once after a start.

## Decision

A pass over the rows is bound by memory or disk, so further queries add little. The meter now sends 16 samples together, and 64 once a pass has taken 10 s. They go through the shards in the same steps.
A query node delays a background scan by 20 ms, so that all of them join one batch. That scan evicts each page that it has had to read.

The default share of the time falls from 0.1 to 0.03, which also bounds the disk's time, and the initial burst from 5 s to 1 s. A large node then compares about 19 times as many samples an hour (calculated).

| Alternative | Verdict |
|---|---|
| One request with many queries | It would need no delay, but a second search protocol |
| A fixed limit of one pass an hour | The share already spaces slow passes, and does not slow small collections |
| The same few shards for all samples | They would stay cached, but [cannot give the recall](measured-recall.md#why-not-a-random-subset-of-the-shards) |

## What was not measured

Tests cover the batch, its size and the eviction. No node with vectors on disk has run it, so the effect on the latency of other searches is unknown. A sample whose hits have changed still needs a second pass, which it shares with the others.
