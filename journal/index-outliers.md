# Rows far from the centroid of their list

## Problem

[Among large shoots](bugs/recall-among-large-shoots.md), 2.6% of the searches missed most of their neighbors, and under `dot` long rows that followed the training lowered the recall to 0.87.
For 50 such searches, a program printed the missed row's residual and the rank of its list. **Every missed row had a relative residual of at least 49**, where 99% of the training rows have at most 1.

A shoot of identical photos is one training row, and gets no list. It joins the list of an unrelated shoot, whose radius ignores it. A long row that arrives later is in the same position.
The order of the lists says little about such a row, so a higher threshold finds it only by chance.

## Options

These are searches for a top 10 in process, on the rows of the two tests: 3,000 or 1,500 queries a cell. *Poor* is the share with a recall below 0.5.

| Option | Large shoots: lists, poor | Later shoots under `dot`: lists, recall |
|---|---|---|
| Before | 78, 2.6% | 318, 0.874 |
| A threshold that is 1.25 higher, as a better calibration might choose | 128, 1.1% | 419, 0.931 |
| 2.25 higher | 263, 0.6% | 585, 0.959 |
| **Also scan the lists whose outliers may be hits** | 108, 0.2% | 328, 0.995 |
| The same with an assumed cosine of 0.6 instead of 0.75 | 91, 0.3% | 325, 0.994 |
| Of 0.9 | 130, 0.2% | 331, 0.995 |

A new calibration after the arrival of long rows was therefore not built: the best threshold that it could find costs twice as much, and still leaves 3.7% of those searches poor.
Lists of their own for isolated rows were rejected on paper, because such a centroid would disclose a deleted row.

## Design

An entry has the norm of its residual, so an outlier is recognized when it is written, without its vector, also in a load from index files. No format changes.
Each list keeps the range of its outliers' norms, and a table names the 512 lists with the farthest ones. A sweep computes the range again.

After rescoring, a search takes from the table the lists whose outliers could be nearer than its last hit, and inserts them into its order of the lists. A probe set therefore carries them to the other mirror sets, which also consult their own tables.
The usual assumption that two residuals are independent fails here, because both point away from the rows that the centroid describes. The cosine is therefore a constant, and does not fall with the dimension.

## Cost

The table stayed empty on the generator with and without a new topic, on shoots of text embeddings, on rows derived from those, and on CLIP images, so their searches read exactly what they did before.
Among large shoots, a query near a stored row reads 0.3% more entries. The further scan is limited to as many entries as the search has read already, or 8,192.

With 768 dimensions, large shoots have 0.5% of poor searches with and without the change. Most of those misses are in the query's first list, so their cause is in the rescoring. It was [found later](bugs/closed-groups-of-remote-queries.md), as was a [kind of outlier with a usual residual](bugs/recall-of-short-rows.md).
