# Uploads to a directory store stopped yielding to the WAL

**Found by** the measurement of the cost of the fixes (model-run). No release has it.

**Symptom.** `veclog bench peak-768` on one machine with 32 cores and one disk had a far longer tail than d25c06e. Findable p99 in ms, three alternating runs each:

| Commit | d25c06e | That commit | Disk |
|---|---|---|---|
| 93a27c1 | 122, 110, 327 | 1,027, 680, 338, with refusals in two | Slow periods |
| baf3ea7 | 98, 115, 106 | 463, 252, 723 | Slow periods |
| 6166bcf, with the fix | 88, 79, 62 | 60, 65, 60 | No slow period, so these runs cannot confirm the fix |

**Wrong guess.** d25c06e made up to 2,268 seals instead of 1,536, so we suspected that the log requested fewer early seals. On a fast disk both make 1,536.
The time series showed the opposite order: in a slow period the handoffs of d25c06e [pause](../slow-disk-periods.md), and the extra seals follow. The newer build never paused.

**Cause.** The [fix for hung mounts](hung-store-mount.md) passes each upload through a pipe and `io.Copy`. `streamedFile` embedded an `*os.File`, so the copy used its `ReadFrom`
and bypassed `Write`, which does the stepwise writeback and the pacing.

**Fix.** `streamedFile` embeds only the interface. No other type both embeds a file and overrides `Write`.

**Test.** `TestEveryByteOfANodesUploadPassesTheStepwiseWriteback`.
