# A test of corrupt meta keys failed or crashed now and then

**Found by** CI, where `TestReadOfACorruptKeyIsDetected` ended with a segmentation fault inside bbolt. Under `-race` beside other load, 1 of about 120 runs crashed, 1 hung in a watch, and 6 saw no corruption.

**Cause.** The test, not the product. It read the database of a running member, and then overwrote the offsets that it had found. A commit of etcd in between moved the record, and reused its old pages. The write then missed the record, or damaged the structure of another page.

**Fix.** The test holds etcd's commit lock from the read to the last write. Its keys also fill more than a quarter page, so bbolt gives them a page of their own, which it never copies to memory. The assertions are unchanged.

**Test.** The same test passed 200 of 200 runs under `-race` at a load average of up to 178, and its watch cases 400 more. The hang was not traced beyond that. The test on real nodes already pauses the node.
