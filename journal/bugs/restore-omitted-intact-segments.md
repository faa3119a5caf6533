# Accepted data loss omitted intact segments

**Found by.** An independent test of backups (model-run), on d25c06e.

**Symptom.** With one flipped bit in a manifest copy, `--accept-data-loss` restored 2,517 of 5,000 rows. A lost seal also hid the later ones, and a lost schema the collection.

**Cause.** Only the highest manifest copy and an unbroken chain of seals were followed.

**Fix.** For a shard with a gap, the restore verifies every stored segment by its own checksums and takes the disjoint ones that cover the most positions. Among equal covers it takes the one with the fewest rows, so that a compaction's output wins over its inputs. The warnings name the positions that are then missing. A lost schema is taken from an empty target collection, if a checkpoint record confirms its shard count; segments do not hold the metric. Documents are now read up to three times, like segments, so that corruption in transit is no gap.

**Tests.** `TestCorruptionInTransitIsNoGap`, `TestAcceptedLossKeepsEveryIntactSegment`, `TestAcceptedLossPrefersCompactedSegmentsAndFallsBackToTheirInputs`, `TestAcceptedLossTakesALostSchemaFromTheEmptyTarget`.

**Cost.** A damaged shard is read once more, with its garbage.
