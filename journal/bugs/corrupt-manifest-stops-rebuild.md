# One corrupt manifest copy stops the rebuild of all metadata

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** After the loss of the meta disks, one corrupt manifest copy makes `declare-lost` fail for all collections.

**Cause,** by reading. `RecoverState` reads only the latest copy, although the seals can suffice, and `recoverCollections` stops at the first error. No flag skips a collection, and a drop needs the meta nodes.

**Test.** `TestRebuildOfTheMetadataOutlastsACorruptManifestCopy`, expected to fail.
