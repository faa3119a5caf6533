# A query node that restarted under writes stayed unready

**Found by** an independent model-run test of the [limit of the term memtables](term-memtables-memory.md). No release had the bug.

**Symptom.** A query node of 256 MiB with 310 term columns restarted during about 5,000 rows/s. After 40 s, `/readyz` still said "a shard is building its text index", although every keyword search was answered.

**Cause.** At the memory limit, a column skips new rows until a build adds them, so small gaps recur for as long as the writes last. A column counted as built only at a moment without any gap.
The status that moves, switches and new text indexes wait for used the same test.

**Fix.** A column that has skipped rows counts as built while each shard lacks at most its share of 8,192 positions, which is what a keyword search analyzes itself. The check still requests the build of any gap.
The node was then ready after 4 s in both runs.

**Rejected without a trial.** Exempting text columns from the skip would leave their memtables without a bound. Tolerating gaps in every column would call a small index ready before its first build.

**Limit.** The share is equal for all shards of the collection. A node whose builds stay further behind one shard's writes remains unready.

**Test.** `TestColumnsCountAsBuiltDespiteFewSkippedRows`.
