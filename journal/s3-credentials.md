# S3 credentials

## Problem

With `credentials=iam` and credentials that last 50 s, a mock refused the refresh after 40 s, and every request failed from then on.
The status blamed the store. `AWS_PROFILE` was ignored, so an import sent unsigned requests and reported only "Access Denied".

## Options

These were compared by reading their source.

| Option | Result |
|---|---|
| The AWS SDK's default chain | Not evaluated: a module that its `config` package requires could not be downloaded. It is the candidate if users need `role_arn` |
| The AWS SDK's `CredentialsCache` (1.41.5) | It also fails after a failed early refresh, unless the provider implements `HandleFailToRefresh`. It would need the same fallback, and an adapter |
| minio-go's `Chain` | It answers the failure of every source with unsigned requests |
| **minio-go's sources and cache (7.4.1), with a provider between them** | No new dependency. The provider returns the previous credentials until they expire, and names the source in its error |

- minio-go holds a mutex during a refresh, and sets no timeout. A refresh now gets 4 s, below the 5 s of a node's probe. While a source hangs and the credentials are valid, requests therefore stall for 4 s of every 14 s. A background refresh would avoid that, but would replace the library's cache.
- Only `AWS_PROFILE` selects a profile. Reading the default profile unasked could run a program or contact an SSO portal, and would change who signs the requests of existing installations.
- minio-go reads a profile with only `role_arn` as empty keys. That is now an error.
- minio-go ignores `AWS_EC2_METADATA_DISABLED`, so the client checks it.
- minio-go replaces an Amazon endpoint with the region's dual-stack host. It now does so only if the endpoint is one. The test checks a presigned URL.

Nothing here has run on AWS. SSO, `credential_process` and web identities are minio-go's code, and have no test in this project.
