# An upload counted as stored without a confirmation

**Found by** an independent test of the store's assumptions (model-run), against a mock.

**Symptom.** One PUT was answered with status 200 and an `<Error>` body. The flush succeeded and the checkpoint advanced, but no object held the 100 rows.

**Cause.** minio-go looks for an error in a successful response only for copies, multipart completions and batch deletions. We ignored the upload's empty ETag.

**Fix.** `validatingTransport` sits below minio-go, so no call can miss it. An upload needs status 200, an ETag and an empty body; a deletion needs status 204. An error document with
status 200 becomes status 500, and anything else is a retryable failure. The ETag alone would not do, because a web server's static page has one.

**Tests.** `TestInvalidResponseIsRetried` and `TestPersistentInvalidResponseIsAnError`, each with four kinds of response.

**Failed attempt.** The first version required an ETag of every PUT, which broke the tests' `PutBucketVersioning`.

**Cost.** A server that returns no ETag for an upload cannot be used. SeaweedFS returns one; real S3 was not tested.
