# A full disk made a meta node give up its vote

**Found by** an independent test of the core (model-run). A meta node on a full volume was restarted a few times. It removed its etcd member, and could not start the new one. With a second node down, freeing the space restored no quorum.

**Cause.** Two unfinished starts counted as possible corruption, and the node removed its voter without knowing that a replacement could start.

**Fix.** Data that is only suspect is kept while the volume lacks the space for a new member. That is safe because the node has [compared its log with its peers'](meta-disk-rollback.md).

**Test.** `TestSuspectDataKeepsItsVoteWithoutSpaceForAReplacement` failed before the fix.

**Cost.** A node that crashes on undetected corruption keeps doing so until 128 MB and twice its database are free.
In the original test's variant where the second node stays stopped, the first now keeps its vote but [waits for that node](meta-disk-rollback.md), which failed after it.
