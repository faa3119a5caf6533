# Store errors passed for empty listings and absent objects

**Found by** an independent test of the store's assumptions (model-run), against a mock.

**Symptom.** The second page of a listing had status 200 and an `<Error>` body. An import of 1,200 files stored 1,000 and succeeded.

**Cause.** minio-go decodes any XML document as a listing page, which is then empty and the last. The same mistake had more forms:

| Response | Was taken for | Now |
|---|---|---|
| Status 200 with an error document or an HTML page | The end of a listing, or an unversioned bucket | The root element must be that of the operation, or the request is repeated |
| Status 403, 404 or 412 without an error document, as from a proxy | Denied, absent or existing | Repeated |
| Status 404 or 400 to HEAD, which never has a body | Absent, also for an absent bucket; permanent, also for an expired token | A GET supplies the error code |
| Status 403 for invalid credentials or clock skew | A directory beside an import's input that need not be readable | An error |
| An empty mount point below a directory store | An empty root; absent objects, for a process that had only read | An error, once the process has read or written an object in the root |

**Tests.** `TestInvalidResponseIsRetried`, `TestPersistentInvalidResponseIsAnError` and `TestUnmountedDirectoryIsNotEmptyForAReader`.
`TestImportIsCompleteOrFailsAfterEachStoreFault` and `TestExportIsCompleteOrFailsAfterEachStoreFault` fail each request in turn, once and lastingly. Both fail without the fix, and pass with `-store-fault-seed` 1 to 9.

**Option not taken.** A ranged GET could replace HEAD altogether, but S3 refuses a GET of an archived object.

**Cost.** Asking for the size of an absent object takes two requests instead of one.
