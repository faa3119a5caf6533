# Correcting recall by feedback

## Problem

The stopping rule has fitted constants and a [calibration](index-calibration.md), and each kind of data that defeated both got another rule. The [recall meter](measured-recall.md) saw such misses, and only reported them.
Independent tests (model-run) left these open, for a target of 0.95 unless stated:

| Data | Result |
|---|---|
| 3,500 real rows in an index that was trained on zero vectors | Recall 0.88, for good |
| [A dense cluster at the mean](bugs/recall-outliers-and-dense-cluster.md), on 16 mirror sets | 0.93, and 0.975-0.99 for 0.99, at any calibration |
| [A few long rows under `dot`](bugs/calibration-after-scale-out.md), after a scale-out | 0.89-0.93 for one to three minutes |
| An index under `dot` whose 5% of long rows were normalized | Recall held, but searches scanned nearly all lists for good |

## The effort follows the measured recall

An *effort level* halves the share of the neighbors that query nodes may miss: a gateway asks for 0.975 instead of 0.95 at level 1, and for an exact scan at level 6. Each kind of search has its own level.
[Classes of searches](recall-classes.md) have since replaced those kinds, and large collections [no longer reach a scan](bugs/recall-feedback-causes-scans.md).
The loop uses only `target_recall` and the hits, so it holds for any engine, and for query nodes of the previous release.

| Question | Choice | Alternatives, decided on paper |
|---|---|---|
| Where? | The gateway | A query node sees neither the merged result nor the users' queries. The first two misses are invisible to its calibration |
| Which control? | The target | The calibration's threshold offset does not change rescoring, and at its maximum the dense cluster still had 0.945 |
| How does the level fall? | Each sample is repeated at the lower levels, and at higher ones while it misses a neighbor | Trying a lower level on users repeats the miss each time. Stepping up on users' answers alone needs a new window of samples for each step |
| When does it change? | A cumulative sum of the target less the recall, for each level. It rises at 3, and falls when the sum of the level below is 0 | The status page's three standard errors need about 30 samples for any miss, and 256 samples never prove 0.984 against 0.99 |
| Whose level? | Each gateway's own. The index's metadata keeps the latest, for a gateway that starts | With one shared level, gateways with easy and hard traffic would overrule each other |

The limit of 3 is no fit to data. A miss of `d` is found after about `3 / d` samples: 43 for 0.88, 150 for 0.93, and 500 for 0.984 against 0.99.
By a diffusion estimate, an index at 0.965 reaches it by chance once in over 100,000 samples, and then runs one level too high for about 200.

On 32 query nodes with the dense cluster and a target of 0.99, the recall was 0.983-0.984 until the level rose after about 600 searches. It then averaged 0.989 at level 1 for three minutes, without a further change.
A remaining miss of 0.001 needs about 3,000 samples. In process on 16 sets, levels 0 to 2 gave 0.934, 0.955 and 0.972 for 0.95, and levels 0 to 3 gave 0.976, 0.985, 0.990 and 0.992 for 0.99.

An independent test (model-run) then ran the meter itself on the corpus of `TestRecallHoldsBesideADenseClusterAtTheMean`, where level 3 gives only 0.988 for 0.99.
The level rose to 4, which is exact for that target, after about 1,300 samples. All 20,000 searches together had 0.999, and 93% of them were exact.

**Limits.** The loop corrects the mean of a kind. A minority of its searches can miss the target while the others exceed it.
It is as slow as the samples, which are few where an exact search takes long, and `--recall-cpu-share=0` turns it off.

### Callers that change their hits

The meter ignored every row that had been written since the answer. An independent test (model-run) updated an attribute of each hit after each search, as a view counter does.
Only missed neighbors were then left to compare, so every sample that counted had a recall of 0. On CLIP embeddings with a true recall of 0.995, the measured one fell to 0.938 in two minutes, and the level rose.
It cannot fall under such traffic. In a model of callers that delete their hits, it reached the exact scan.

| Option | Verdict |
|---|---|
| Count each changed hit as found, and ignore changed misses | It understates the misses by the share of the rows that are rewritten while a sample waits |
| Always compare a repeated search | It no longer measures the answers that users got |
| **If the exact search shows a changed hit, repeat the search and compare that answer** | Such a sample costs a second exact search. Only in that shorter window does a rewritten hit count as found |

After a caller has deleted its hits, the repeated search still has the neighbors that the first one missed. That can double the measured misses, which costs about one level: a real cluster measured 0.89 for a true recall of 0.95. With updated hits it measured 0.951-0.966 for 0.956.

## Calibrations for the next placement

The loop is too slow for a scale-out, which changes every search at once.

| Option | Verdict |
|---|---|
| Assume the hardest data until the new placement is calibrated | It would [refuse searches](bugs/recall-before-calibration.md#a-regression-in-upgrades-from-0daf24f) just when capacity is short |
| Hold the moves until a calibration exists | The coordinator would depend on the index, and a failed node's shards cannot wait |
| **Also calibrate for a quarter and a sixteenth of a set's shards, and interpolate** | Any subset of the leader's shards models a smaller set. It costs up to three times the calibration's CPU, and nothing in a search |

With the long rows, 3 sets had 0.913 with the calibration of 1 set, and 0.965 with the interpolation between 1 and 4. A real cluster that grew from 2 to 6 query nodes had 0.963-0.978 in every 5 s window, at level 0.
The ranges of mirror sets, the three causes of a calibration with their own hysteresis, and the exception for an index that had served uncalibrated are gone.

## Training when the codebook no longer fits

| Signal | Verdict |
|---|---|
| The share of the rows that were rewritten | 2-5% sufficed in both misfits, while a healthy collection rewrites all its rows |
| Outliers among the rows, or empty lists | Each describes only one of the two misfits |
| The cost of users' searches | It changes with their filters |
| **The cost of 256 searches for live rows, without repeated vectors** | It is the symptom itself, whatever the cause |

The leader measures it at most once a minute, and only after writes. Twice the expected cost starts a training. Each training that does not help doubles the expected cost, so a sixfold cost that no codebook lowers causes two.
The normalized rows went from 2,331 lists a search to 90 within 65 s, where a new index has 86. The real rows among placeholders had 0.963 in their first 400 searches, and 1.000 a minute later.

The older rules for growth and for drifted rows remain. They act sooner, and a codebook that they replace can have a constant cost.

## Cost on healthy data

`bench recall` with 200,000 rows of 768 dimensions on six query nodes, 1,000 queries a cell, one run each. Cells have 362a797c and then this change, including the [stricter rescoring](bugs/recall-after-normalization.md).
No answer was exact. The machine was too busy to compare CPU times.

| Rows, queries | Recall | Scanned entries | Rescored rows |
|---|---|---|---|
| Text embeddings | 0.981, 0.979 | 18,935, 17,332 | 84, 87 |
| A filter of 2% | 0.989, 0.990 | 32,735, 33,866 | 153, 160 |
| Generated shoots, held out | 0.986, 0.988 | 7,434, 7,500 | 118, 124 |
| Within a shoot | 0.992, 0.994 | 4,768, 4,806 | 237, 257 |
| Shoots of text embeddings, within a shoot (own script, 600 queries) | 0.996, 0.995 | 9,576, 10,160 | 56, 58 |

## Two reported misses that did not reproduce

- **Rows under 10 s old** had 0.93 in [one trial](system-peers.md#searches-beside-writes), which was 119 of 128 neighbors beside an overall 0.959. With text embeddings, 2,136 neighbors that were about 2 s old had 0.971, and older ones 0.977.
- **Queries of a topic without an extension** had 0.917 on 3 million rows in shoots. On 200,000 such rows, 362a797c had 0.970 and this change 0.982. The larger size was not run.
  Under `dot`, such queries did miss, with 0.939, which the stricter rescoring raised to 0.985.

## Figures for users

Gateways repeat a sample of your searches exactly, and `veclog index describe` reports the last hour's recall for each kind of search.
Searches for stored rows stand in until there are enough samples. This takes 3% of a core on each query node (`--recall-cpu-share`).

If a kind of search misses its target on average, the gateway raises the effort of those searches, up to an exact search. It lowers the effort again once the miss is gone.
A recall that is 0.07 too low takes about 40 samples to notice, and one that is 0.01 too low about 300. Up to 64 samples share an exact search, so that can take hours on large nodes.

Some searches keep their recall but cost more:

- A query from a topic that the training has not seen cost 10 to 25 times as much before [drifted blocks](index-drifted-search.md), until the topic has some thousand rows and the index [absorbs it](../docs/design.md#training). Searches can queue meanwhile.
- Under `dot`, a target of 0.99 costs more than under the other metrics: about 1.5 times the lists and 3.5 times the exact distances.
- A lone `exact` search takes about four times as long as in a collection without an index.
