# A replaced export changed the output of its successor

**Found by** an independent test of the connectors (model-run).

**Symptom.** An export lost its link during an upload, and a second one took the directory and completed. The first one's part then arrived, and an import got 1,369 rows that had been deleted.

**Cause.** Ownership was checked only before each upload, and `_SUCCESS` was empty. Holding each kind of request in a proxy showed three more forms: a late `_temporary`, a late claim and late deletions each spoiled a complete export.

**Fix.** S3 cannot make a request conditional on another key, so each kind has its own fence.

| Late request | Fence |
|---|---|
| Upload of a part | It is a multipart upload, begun before a check of the ownership, and the next owner aborts it. It cannot replace a part. The name of an empty `_parts` marker identifies the parts, and import refuses any other set. The former owner checks again after the upload, and deletes an unlisted part |
| Claim | An export writes its marker first, and then requires that no other file has appeared. Otherwise it removes its markers |
| Deletion of an old part | The claim is verified before each. A `_cleanup-` marker exists until all are answered, and an export that finds one gives its parts a random suffix |
| Deletion of `_temporary` | Import also refuses a directory with an owner's marker and no `_SUCCESS` |

**Failed attempts.** A list of the parts inside `_SUCCESS` [broke other readers](export-marker-content.md). The first multipart version retried until its timeout on a server that answers the listing of uploads with one of objects (`TestExportWorksOnAServerThatIgnoresMultipartParameters`).

**Options not taken.** Random part names in every export would break documented names, and a late part would never collide with its successor's. Uploading to a hidden name and copying would double the requests, and a running copy is not fenced either. Empty parts under the former owner's next names would stop its PUTs, but only if both use one format.

**Limits.** If the bucket refuses multipart uploads, their listing or their abort, and the former owner dies before it can delete its late part, import refuses the directory, but readers that ignore the marker see that part. An export's own late attempts have [their own entry](export-own-late-attempts.md).

**Tests.** `TestLateUploadDoesNotChangeACompleteExport`, `TestLateDeletionDoesNotChangeACompleteExport`, `TestImportVerifiesThePartsOfAnExport`, `TestExportNeedsNoMultipartUploads` and `TestLateUploadOfADeadExportDoesNotChangeACompleteExport`, which also ran on SeaweedFS. AWS and MinIO are untested.

**Cost.** One more listing for each part that is written or deleted, and two more requests for each upload. A killed export leaves up to four incomplete uploads until it is repeated. To import an export whose parts were removed or renamed, remove the `_parts` marker.
