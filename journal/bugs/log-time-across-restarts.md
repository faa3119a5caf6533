# Restarts kept a full retry table full

**Found by** an independent test of the log (model-run), once, for 150 s. A scripted simulation reproduced it.

**Cause.** A restarted replica resumes the log time of its last entry. A full table admits no write, so no entry recorded the time, and each restart of the leader began the five minutes again.

**Fix.** An idle leader whose tables are half full proposes an entry without records every 5 s. Earlier releases read it. A restart now delays the expiry by its downtime and at most 10 s. Wall clocks remain [rejected](../log-retry-table.md#time).

**Cost.** Those entries, until the tables have expired.

**Test.** `TestFullRetryTableExpiresDespiteRestarts` failed without the fix.
