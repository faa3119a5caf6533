# The calibration was not repeated after a scale-out or an upgrade

**Superseded** by [calibrations for the next placement](../recall-feedback.md#calibrations-for-the-next-placement), which also close the window that this fix left.

**Found by** an independent test of [the calibration on one mirror set](recall-outliers-and-dense-cluster.md) (model-run). With no further writes, recall stayed at 0.895-0.92 for a target of 0.95
after 2 query nodes became 6, and at 0.90-0.946 after an upgrade from d25c06e.

**Cause.** The difficulty depends on the mirror set's share of the shards. Only a new codebook, or writes of an eighth of the rows, repeated the calibration.

## Fix

A calibration stores the range of the numbers of mirror sets on which it was measured. The leader repeats it once the present number is outside that range by a factor of 1.25,
and no shard has moved for a minute. That extends the range, and can only raise the difficulty, by at least 0.25. A new codebook or enough writes start a new range.
A calibration of d25c06e, or one during a move of shards, has an empty range. Before feature version 4, no range is stored or checked.

The leader also searches at most the mean size of a set. Five nodes have sets of about 10, 5, 5 and 4 shards of 24, so the result used to depend on which node led.

| Option | Verdict |
|---|---|
| Store the leader's shard count, as first sketched | It differs between leaders of one placement, so a failover would repeat the calibration |
| Repeat only for more sets | Built first. With a dense cluster, a calibration on 16 sets then gave 0.931 on one set, in process |
| Store one number, and follow it both ways | A node that leaves and returns would change pages by `offset` each time |
| Wait while a node is dead | Its replacement makes the sets smaller, so they need the calibration, and nobody has to drain a dead node |

## Results

Real clusters with 160,000 rows, 24 shards and 600 queries; standard errors are up to 0.006. "Without" is the finder's run with the same seed. The rows marked * ran with the first version of the fix.

| Change | Recall before it | Without the fix | 100 s after |
|---|---|---|---|
| 2 to 6 nodes, outliers | 0.971 | 0.920 | 0.960 |
| The same, another seed * | 0.957 | 0.895 | 0.962 |
| Upgrade on 6 nodes, outliers * | 0.895 | 0.899 | 0.961 |
| Upgrade on 6 nodes, dense rows | 0.891 | 0.946 | 0.987 |

Each run then killed every query node in turn for 4 s. No calibration followed, and none of 200 results changed.
A node that stayed dead for 100 s caused one calibration, of the regrouped shards. Its return, and the same outage of another node, caused none.

**Cost.** Pages by `offset` alone can change once more after the moves.
A difficulty that was raised for a smaller set stays until the next codebook or an eighth of the rows is written.

**Tests.** `TestCalibrationIsRepeatedAfterAScaleOutOrAnUpgrade`, `TestOnlyOtherRowsOrListsLowerTheDifficulty`, `TestLeaderCalibratesOnItsLargestMirrorSet`.

## Left open: the time until the calibration

An independent test of the fix (model-run) measured 0.89-0.93 with the outliers for the 70 to 130 s between a scale-out and its calibration, which under saturation came after 180 s or more.
By reading, a calibration just before delays it by 30 times its own duration, up to 15 minutes under load, and a move that never ends prevents it.

A placement cannot be measured before it exists, so searches would have to assume the highest difficulty meanwhile. That [refused most searches](recall-before-calibration.md#a-regression-in-upgrades-from-0daf24f) of a serving index,
and here it would follow every replacement of a node. A shorter delay would only narrow the window, and calibrate at slow restarts. Exempting this calibration from the factor of 30 would narrow it too, and was not tried.
