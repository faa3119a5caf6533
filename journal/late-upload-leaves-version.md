# A late upload left a version in a versioned bucket

**Found by** an independent test of the operator's tools on S3 (model-run). d25c06e has it too.

**Symptom.** A delayed attempt of a segment's PUT arrived between the removal of the key's versions and its delete marker. The segment, with deleted rows, stayed as a noncurrent version, without a warning.

**Cause.** `Delete` listed the versions only before the marker, and no other listing returns a key behind a marker.

**Fix.** It lists them again after the marker. A PUT that arrives later is current, and garbage collection finds it.

**Cost.** One more listing for each deletion in a versioned bucket.

**Still open.** If the marker's own request is also late, or the node crashes just after it, nothing erases the version. Garbage collection would have to list every version and marker of a shard.

**Tests.** `TestDeleteErasesAnUploadThatArrivesBeforeItsMarker`; `TestVersionBehindALateMarkerIsErased` is expected to fail.
