# The check of S3 responses refused IAM credentials

**Found by** an independent test of the [upload confirmation](s3-upload-confirmation.md) (model-run), on a mock. No release had it.

**Cause.** minio-go sends its requests for credentials through the S3 client's transport, which had begun to refuse a PUT response with a body. `credentials=iam` then failed with an instance role or a web identity.

**Fix.** The provider has its own HTTP client, at no cost. It has not run on AWS.

**Test.** `TestInstanceRoleTokenIsNotValidatedAsAnS3Result`.
