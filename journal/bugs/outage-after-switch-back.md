# A log restart failed new writes long after a switch back

**Found by** an independent model-run test. A collection was refilled by a mirror and then idle for 20 s. An insert that waited through a 10 s outage of all log nodes failed finally. Nothing was lost, and 7578b9bf did not have this bug.

**Cause.** The [check against late writes](write-repeated-across-switch.md) compares a write's age with the log time since the replacement. A restart resumes the log time of the last entry, which in an idle group is that of the replacement.

**Fix.** For 4 minutes after a replacement, an idle leader commits an empty entry every 5 to 10 s. No write can be older than that.

**Limit.** Within those 4 minutes, an outage of a whole group that is longer than the time since the replacement still fails its writes, with an error that says so.

**Test.** `TestNewWriteOutlastsALogRestartAfterASwitchBack`.
