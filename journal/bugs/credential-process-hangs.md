# A hung `credential_process` stops all S3 requests

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** One hung run of a profile's `credential_process` stops all S3 requests of its node. Run the program under `timeout`.

**Cause,** by reading. minio-go runs the program without a context, while it holds the mutex that every request needs. `credentialsTimeout` therefore has no effect.

**Test.** `TestHungCredentialProcessIsRepeated`, expected to fail.
