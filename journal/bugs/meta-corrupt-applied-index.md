# A meta node with a corrupt applied index skipped entries

**Found by** an independent test of the meta nodes (model-run), and by the suspicion that etcd's other buckets have no checksum. One bit of `consistent_index` was set in a stopped node. It became ready,
and a gateway wrote through an alias to its former target. Nodes that read its low revision ignored all meta nodes until their restart.

**Cause.** etcd skips each entry up to that index, and still answers reads. The comparison of hashes used the member's own revision, at which its outdated database is right.

**Fix.** Before it serves, a caught-up member requires that the stored index is committed, and that its hash covers the revision that the confirming peer had before. It rejoins if a majority is ahead of it. A start also replaces data that lacks a known member's address or a key's lease, or that is compacted beyond its last record; the same test had shown those to matter.

**Failed attempts.** Comparing the index with the end of the log, before etcd starts, proves nothing: a follower can apply an entry before it has stored it. Comparing it with etcd's `AppliedIndex` quarantined
an intact member, because a snapshot does not advance that. Comparing the revisions after the hashes let a new write hide a skipped one, which the test showed once.

**Tests.** `TestMetaNodeWithACorruptAppliedIndexServesNoOutdatedValue` failed before the fix. `TestCorruptMemberOrLeaseIsDetected` covers the other records.

**Not covered.** A cluster's only meta node has no peer to show an index that is too low. A corrupt client address or lease duration is not detected; by our reading, it affects only liveness.
