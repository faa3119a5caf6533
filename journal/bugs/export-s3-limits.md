# An export exceeded S3's upload limit, and overwrote an object

**Found by** an independent test (model-run).

**Part size.** `--part-size` counted only keys and vectors, so with 128 dimensions and 10 kB of text a default part exceeded 5 GiB. It now counts attributes too (`TestPartSizeIncludesAttributes`).
A file that still reaches the limit fails at that moment, with the remedy (`TestFileAboveTheUploadLimitFailsWithARemedy`). Uploading one file in several parts would remove the limit, but a directory already serves large exports.

**Overwrite.** Only `If-None-Match` protected an existing object, and some stores ignore it. An export to one object now also looks it up, before it starts and before the upload (`TestExportReplacesNoObjectInAStoreThatIgnoresIfNoneMatch`).
In such a store, an object that appears during the upload, or that the credentials may not read, is still replaced. The nodes' probe for such stores was not used, because it writes an object outside the destination.
