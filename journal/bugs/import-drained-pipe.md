# A checkpoint's check drained a pipe

**Found by** a developer's reading of the code (model-run).

**Symptom.** With a checkpoint, a changed file and a pipe as the next input, an import succeeded without the pipe's rows.

**Cause.** The [comparison of a changed file's keys](import-stale-checkpoint.md) uses the reader that also opens the next seven inputs.

**Fix.** With a pipe among the inputs, the import starts again instead.

**Test.** `TestResumptionDoesNotDrainAPipe`.

**Cost.** Such an import rewrites its earlier files.
