# Reinserted keys kept the memory of their tombstones

**Found by** an independent model-run test. After 3.9 million keys were deleted with versions and inserted again, an idle query node held 314 MiB of its 256.

**Cause.** A Go map never shrinks, and the budget counted only its present entries.

**Fix.** The budget counts each map's highest length, and a map is copied once it has lost half of its entries. The node now holds 139 MiB.

**Test.** `TestReinsertedKeysFreeTheMemoryOfTheirTombstones`.

**Cost.** At most one copied entry for each removed one.
