# A late upload left a version in a versioned bucket

**Found by** an independent test of the operator's tools on S3 (model-run). d25c06e has it too.

**Symptom.** A delayed attempt of a segment's PUT arrived between the removal of the key's versions and its delete marker. The segment, with deleted rows, stayed as a noncurrent version, without a warning.

**Cause.** `Delete` listed the versions only before the marker, and no other listing returns a key behind a marker.

**Fix.** It lists them again after the marker. A PUT that arrives later is current, and garbage collection finds it.

That missed a marker whose own request is also late, which a soak then showed, and a crash just after the marker. One flush node therefore also lists the noncurrent versions below `collections/` every hour.
It erases those of index objects, and of segments that no manifest or snapshot can name again. Any other may be the only copy of an object that was deleted by mistake, and stays.

**Option not taken.** Removing the marker would let garbage collection decide, but under Object Lock it would bring back all garbage in every cycle.

**Cost.** One more listing for each deletion in a versioned bucket. A sweep takes one listing for each directory and each 1,000 markers, and at most a twentieth of the time. It has not run on a large bucket.

**Tests.** `TestDeleteErasesAnUploadThatArrivesBeforeItsMarker`, `TestVersionBehindALateMarkerIsErased` and `TestFlushNodesEraseOnlyTheHiddenVersionsOfGarbage`.
