# A test of a hung listing failed in one of seven runs

**Found by** a run of the test suite on 2 cores. `TestUploadAndListingOnAHungMountEndWithTheirContext` then failed 29 of 200 runs.

**Cause.** The test, not the product. Only a store that has written removes abandoned files at a listing, which is the call that the test blocks. Its cases are in a map, so the listing sometimes came first.

**Fix.** The test marks the store as a writer. It then passed 200 of 200 runs with the same assertions.
