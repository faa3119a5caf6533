# A drop that took effect returned "not found"

**Found by** `TestCatalogModel`, whose checker was then loosened to accept it.

**Cause.** After a lost response from etcd, the gateway recognized its commit by the drop's record, which an undrop or a purge could have removed.

**Fix.** A drop always has a [call ID](late-catalog-calls.md); the gateway begins one if the caller sent none. That costs two etcd commits.

**Tests.** `TestDropSucceedsAfterALostResponseAndAPurge` forces the sequence. The model's checker no longer accepts the error.
