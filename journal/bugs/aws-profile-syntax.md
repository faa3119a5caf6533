# Valid AWS profiles are misread

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** An AWS profile fails if its `credential_process` has quotes or no argument, or if its secret contains `#` or `;`. Its `endpoint_url` is ignored, so requests go to Amazon. Use the `AWS_*` key variables and the URL's `endpoint`.

**Cause,** by reading. minio-go's `FileAWSCredentials` splits the command at spaces, requires two fields, removes inline comments from values, and reads only credentials. The AWS SDK's configuration would replace this code.

**Tests.** `TestProfileFollowsTheSyntaxOfAWS`, `TestProfileSelectsTheEndpoint`, expected to fail.
