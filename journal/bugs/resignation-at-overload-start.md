# A healthy log node resigned in an overload

**Found by** our own runs of `TestStability`, scenario `twofold overload`, [seed 3](../pause-recovery.md#result).

**Symptom.** A node resigned in the last second of the overload. The lag then rose to 1.8 s at the usual load, and was still 264 ms in the sixth second.

**Cause.** The fullest node had two slow samples, of 131 and 162 ms. Its peers reached 125 ms 300 ms later, which counts as an overload, in which those samples would not have been slow.
They still counted as the start of a series, so one further sample of 303 ms sufficed.

**Fix.** A series starts again if the overload explains its first sample. Seeds 1 to 60 pass; before, only seed 3 of them failed. A node that stays at twice its peers' latency for 350 ms still resigns in an overload.

**Cost.** A slow node whose onset also raises its peers' latency needs a new series of 350 ms. Nothing was measured on a cluster.

**Tests.** `TestSlowSamplesThatAnOverloadExplainsCauseNoResignation`, `TestOverloadEndsWithoutARelapse`.
