# Recall under load

## Problem

The benchmark's rows lay in 1,024 tight clusters. They scanned twice as fast as harder data, and any inverted index would have had recall 1 on them.
But the checker's exact top-k depended on those clusters: it skipped all but a few by the triangle inequality. With the new generator or with real vectors,
one exact answer over 10 million rows of 768 dimensions regenerates every row, at 7.4 us each (measured on a shared machine): 74 core-seconds.
The production load needs about a thousand such answers, for a collection that changes by 40,000 rows a second, and the servers need the cores.

## Options for the exact answer

| Option | Cost | Verdict |
|---|---|---|
| Ask the server, with `exact` | A scan of 31 GB per query beside the measured load; the two searches see different rows; the server would check itself | Rejected, not built |
| Stop the writes and measure recall afterwards | Cheap, but not recall under load, and no row is recent | Rejected, not built |
| Keep the vectors in the generator | 31 GB of memory, and still a scan during the load | Rejected, not built |
| Copy the model's key table at each sample | 80 MB a sample | Rejected, not built |
| Number the samples; record for each version the range of samples that had to see it; scan once after the load | 4 bytes a key, in existing padding, and 24 bytes per replaced version | Chosen |

The scan generates each version once and multiplies it by the queries of its range. A sample's last hit is a threshold known in advance, so there
is no heap per query. The portable loop took 735 ns per row and query at 768 dimensions, or two core-hours for 1,000 queries. A 4 x 16 AVX2 tile took
48 ns (one run each, on a machine at load 20 to 40). The checker has its own kernel because it must share no code with the server.

A version counts only while it is its key's sole permitted version. Counting a younger row when it is returned, and excusing it when it is not, would
inflate the recall of recent rows, so such rows count neither way. The probes cover that first second. Only held-out queries are sampled, because a row's own
vector always finds one neighbor in ten.

The closed-loop readers of the fault tests still compare each exact result with every key at once. That also covers keys with writes in flight, and is affordable at their sizes.

## A file smaller than the run

A minute at peak writes 2.4 million rows, and the image set has 51,000. The checker identifies a version by its distance, so no vector may repeat.

| Option | Verdict (by reasoning; only the last was built) |
|---|---|
| Repeat rows with slight noise | Every top 10 would be copies of one image, closer together than the checker's tolerance |
| Rotate the set differently in each pass | 47 disjoint distributions, which is unrealistically easy to partition |
| Add isotropic noise of a visible size | Flattens the spectrum, which decides the cost of a scan |
| Add 0.3 times the difference of two random rows | Keeps the covariance and needs three rows read. Chosen; the first pass is the file itself |

## Correlated filters

A topic label exists only in synthetic data. The rank along the first principal component exists for any set, costs one dot product a row, and is uniform,
so that any selectivity is a range with random bounds.

## Evidence that the checks can fail

`internal/bench/checker/index_test.go` alters exact answers in 15 ways that must be reported (a deleted, replaced, repeated or unfiltered hit, an estimated distance, too few hits,
a missing own row by vector or key, a false claim of exactness) and 7 that must not. Another test removes 0 to 3 neighbors from 100 answers, overwrites rows in between, and requires each
recall exactly. The six defects of the simulated store are found by the deferred scan's mode as well.

Writing those tests showed that the old fixture's `settleAll` settled nothing, since an empty write returns early. It now ends a read.

## Cost and disk

At an offered 40,000 rows/s and 3,000 searches/s over 250,000 keys, of which the loaded machine served 29,700 and 1,960, the generator and checker used 1.65 cores.
Over only 5,000 keys they used 3.1, because each hit then had many versions in flight to try.

A preload of 1.2 GB of vectors peaked at 5.8 GiB of disk and settled at 2.1 GiB. The preload therefore pauses when the disk is nearly full and the cluster is much larger than its rows.
