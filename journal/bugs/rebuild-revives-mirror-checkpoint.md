# A rebuild revived a mirror checkpoint that a promotion had deleted

**Found by** an independent model-run test, which stopped one meta node during a promotion and a demotion, and then lost the other meta disks. The mirror reported that it had caught up, with 30 wrong rows.

**Cause.** The rebuild joined the lagging disk's checkpoint with the later catalog of the log nodes.

**Fix.** It keeps a checkpoint only if that disk has the same epoch of the write state, and a later fence in the logs deletes it too.

**Test.** `TestRebuildKeepsAMirrorCheckpointOnlyWithItsWriteState`.

**Cost.** A mirror that was restarted after the disk's last state copies everything again.
