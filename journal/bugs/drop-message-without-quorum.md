# A drop without a log quorum could be neither undone nor recovered

**Found by** an independent test of the operator's tools (model-run).

**Symptom.** After two log disks were lost, `collection drop` printed that undrop brings the collection back. Undrop then waited at "0 of 6 shards", and `recover` did not find the collection, although a surviving log held its unflushed rows.
A second test found that its log groups also kept log nodes unready and drains waiting until the drop expired, while the status named no cause.

**Cause.** Undrop needs the last rows to be sealed, which happens after the drop returns and needs the log's quorum. `recover` took only live collections.

**Fix.** The message states that condition. `recover NAME --as NEW` takes the name's last unsealed drop, and publishes the copy as a live collection in the transaction that ends the drop.
The name is a flag because it has often been used again, and so that a repeated `recover NAME` never brings a drop back by itself.
The status warns of a drop that is unsealed after 30 s, and names that command and the deletion of the drop. Log nodes stay unready meanwhile, as for a live collection without a quorum.

An independent test (model-run) found that the drop could expire during the copy, which erased both. A fenced drop no longer expires, so an abandoned recovery delays its erasure, with that warning.

**Options not taken.** Refusing the drop would not help, because the quorum can be lost after it returns. Publishing the copy as a new drop would change which drop is the last, and need checkpoint records for a collection that no catalog in the bucket lists.

**Tests.** `TestRecoverKeepsTheRowsOfACollectionThatWasDroppedWithoutALogQuorum`, `TestReplacementOfADroppedCollectionEndsItsDrop`, `TestDropDoesNotExpireDuringItsRecovery`, `TestDropStatesThatUndropNeedsTheLog`.

**Cost.** Every flush node must have this release or be drained, because an earlier one completes the drop as soon as it is fenced. One that is rolled back before the recovery has ended still does so, which no code of this release can prevent below feature version 4. An undrop that is waiting for the same drop fails once the recovery has ended it.
