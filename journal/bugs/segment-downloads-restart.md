# Slow or stalled segment downloads restart at offset 0

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** A query node restarts a download at offset 0 if 4 MiB take over 20 s. With 16 concurrent loads of larger segments below 3.4 MB/s, or if every response stalls, the shards never load.

**Cause,** by reading. `Cache.copyObject` requires 4 MiB in each 20 s of every download, although the downloads share the link, and discards the bytes. The S3 reader would resume with a ranged request, but only after 60 s. One layer should own the timeout.

**Tests.** `TestSteadyDownloadFromASlowStoreCompletes`, `TestStalledDownloadResumesAtItsOffset`, expected to fail.
