# Inputs that were replaced during an import were mixed

**Found by** an independent test of the connectors (model-run).

**Symptom.** Twelve `.npy` files and their keys file were replaced during an import. Old keys got new vectors, with exit status 0.

**Cause.** Files were listed, counted and read at different times, and nothing compared them.

**Fix.** After opening or downloading a file, import requires the size and version of the listing. After reading a local file, and the keys file, it requires [the checksum](import-changed-content.md) that it computed before.
Rows of a file that is rewritten in place may be stored before that error; the repeated import writes the file again.

**Option not taken.** Comparing the download's ETag with the listing's would save a request, but would assume that every server and proxy reports the same one in both.

**Tests.** `TestInputReplacedAfterTheListingIsRefused`, `TestFileRewrittenWhileItIsReadIsReported` and `TestKeysFileRewrittenDuringTheImportIsReported`.

**Cost.** One more listing for each object, and one more read of each local file.
