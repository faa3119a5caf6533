# A listed version without an ID deleted the current one

**Found by** a model-run review of the code, and reproduced against a mock. No real server is known to send such a listing.

**Symptom.** The sweep of hidden versions sent a DELETE without a version ID for an index object, which applies to the current version.
Segments were not at risk, because the sweep accepts only those that no manifest can name.

**Cause.** minio-go omits an empty version ID from the request.

**Fix.** Both callers refuse such a version, and the status reports that versions cannot be erased.

**Test.** `TestListedVersionWithoutAnIDIsNotDeleted`.

**Cost.** None.
