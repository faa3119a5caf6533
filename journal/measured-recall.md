# Measuring the recall that users get

## The problem

`measured_recall` came from one query node, which compared its own unfiltered top-10 searches with exact ones. In the
[recall suite](recall-suite.md) on 0daf24f it read 0.96 to 0.997 in all 98 cells, while their recall ranged from 0.275 to 1.
It also belonged to the calibration, so raising the target made the cluster "Degraded" until the next one.

## The design

A gateway copies some of its searches with their merged answers. One goroutine later repeats each as an exact search, which query
nodes run on one core at low priority. `DescribeIndex` and the status add up the tallies of all gateways.

| Question | Choice | Alternatives |
|---|---|---|
| Which searches? | A reservoir for each kind and collection, with a count that decays over 30 s | One reservoir gives a kind with 1% of the traffic two samples. "The latest search when the worker is free" gets one sample from a burst. Neither was built |
| Concurrent writes | The exact hits carry their log positions, and those after the answer's position are ignored. An answer whose own hits have changed is [replaced](recall-feedback.md#callers-that-change-their-hits) | Measured below. Repeating the indexed search beside the exact one narrows the window but does not close it, and no longer measures the answer that the user got |
| Cost | A token bucket of wall time, divided among the gateways. A busy node makes a background search slow, which lowers the rate by itself | A fixed rate of samples is too much at 2 billion rows and too little at 200,000 |
| All shards or some? | All | See below |
| Exact answers | Queued like the others, and counted as 1 when their turn comes | Counting them at once lets them outnumber the slow comparisons. `TestExactAnswersDoNotOutnumberSlowComparisons` covers it |
| Before any search | 100 stored rows as queries, without themselves, when someone first asks. Each real sample replaces one | Reporting 0 breaks programs that wait for a figure once the index is ready. Stored rows flatter an index of near-duplicates, so they appear in no kind and raise no problem |
| When is it a problem? | Three standard errors below the mean target of the same samples | Comparing with the index's target blames searches that asked for less, and is what made a raised target look like a fault |

## Writes between the answer and its check

`bench production --dimension 64 --preload-rows 300000 --rows-per-s 3000 --searches-per-s 200 --photo-shoots --category-filters
--filtered-search-fraction 0.5`, 60 s, four query nodes, so 1% of the rows were replaced each second. One run each, side by side, at a
load average of 135 on 26 cores, so the comparisons lagged behind the samples. The engine was still that of 0daf24f.

| | The benchmark's own recall, 1,797 searches | `measured_recall` | Samples |
|---|---|---|---|
| Later rows ignored | 0.944 | 0.937 | 321 |
| Later rows counted as misses | 0.939 | 0.896 | 188 |

## Why not a random subset of the shards

Checking a tenth of the shards costs a tenth, but it also sees a tenth of the neighbors, so the neighbors checked per core-second are
the same. It would only spread them over more queries. In exchange it cannot give the recall itself. It finds the rows that are nearer
than the answer's last hit, and that count has no upper bound: one poor last hit can put thousands of rows before it while nine of ten
hits are right. With `group_by`, whether a row is a neighbor depends on the other shards. This was decided on paper.

The price is a slow figure for a very large collection. By extrapolation, not by measurement: a scan of 80 million rows of 64 dimensions takes a core
about a second, so the default share gives 360 samples an hour at 2 billion rows. A comparison that times out counts as a failure.
Answers that were exact need no comparison and never fail, so at first they alone remained when comparisons timed out, and the figure read 1. They are now thinned by the share of failures.

## Exact searches of over 30 s

**Found by** a review of this design (model-run). One timeout of 30 s covered a whole comparison, so a collection whose exact search takes one core longer reported no recall.

A longer timeout alone would keep the views of all shards for minutes. A comparison now reads one shard of each node, and then steps of about 5 s, and merges their hits. A step has 30 s, or 5 minutes for a single shard of each node.
After a comparison that takes over half an hour of a gateway's budget, the wait is randomized, because gateways that started together would otherwise all lack a result for the same hours. That part has no test.

**Cost.** A comparison takes at least two rounds of calls. At a minute each, a tenth of a core gives six samples an hour.

**Tests.** `TestRecallComparisonReadsSlowShardsInSeparateCalls`, `TestRecallComparisonEndsIfASearchHangs`, `TestRecallIsReportedIfAnExactSearchTakesAMinute`. The last had swapped two arguments, and so had failed for another reason.
No real collection of that size has run.

## Accuracy

On the small suite, with the engine of 0daf24f, 70 cells with a recall of 0.87 or more each got 250 samples from their 500 queries.
The largest difference from the suite's own figure was 0.008.
