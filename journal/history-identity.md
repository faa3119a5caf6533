# The identity of a history

**Problem.** Independent tests (model-run) lost rows in five ways after disks had returned from copies: [segments](bugs/old-meta-disk-deletes-segments.md), [a collection](bugs/old-meta-disk-overwrites-copies.md), [new rows](bugs/abandoned-seal-replaces-rows.md), and [the changes of a mirror](bugs/mirror-skips-after-rollback.md) on either side.
Each time the code had compared a revision, a version or a position as a number, and the old disk had assigned that number again.

**Rule.** Nothing deletes or overwrites a copy without proof that a later state of the same history replaces it. In doubt the data stays, writes are refused, and the status names the remedy.

## Three identities

We wanted one identity, and needed three, because the metadata, the logs and the object store can each return to an earlier state without the others.

| History | Identity | Why it cannot be reused |
|---|---|---|
| The metadata | A **marker**: a log node's random process ID, and the revision that it has read | Only that process writes it, and only to metadata that has its previous marker |
| A log | A **branch**: the random ID of the leader's process, in each entry | A process commits each position at most once |
| A shard's objects | Their **content**: segment checksums, and a hash of each row | It needs no new format, so it also covers the objects of earlier releases |

## The comparisons

| Comparison | Was | Is |
|---|---|---|
| A log node's copy against the meta nodes (`historyGuard`) | Revision | Every request also reads the node's marker |
| A gateway's or flush node's confirmation of a Raft term | Generation | Also [the marker of each log node that answers](bugs/lagging-log-node-confirms-old-meta.md) |
| A gateway's alias lease and process lease | Revision | A log node that misses its marker [renews neither](bugs/alias-lease-of-old-meta-disk.md) |
| `declare-lost`: served metadata and meta disks against the copies | Revision | Also the marker |
| `declare-lost`: the copy to rebuild from | Highest revision | The one that lacks no other's changes of collections; otherwise it refuses |
| The store's catalog against the metadata | Revision | Also: each listed collection is known or has a tombstone |
| A manifest against the store, at the start of each epoch | None | No later copy, no segment past the checkpoint, and the newest copy's segments are present or replaced |
| A manifest copy of the same version with other segments | Taken as corrupt | A conflict |
| Garbage collection | Manifest alone | Stops at a later copy, and keeps what overlaps a missing segment |
| The document of a snapshot that the catalog lacks | Taken as deleted | Kept if it has a manifest that the metadata lacks |
| An adopted seal, or one that an upload finds, against the log | Position | The sum of the row hashes, and the confirmed head |
| `recover`: the store against the logs | The longer one | Row by row, and [by term](bugs/recover-applies-compacted-rows.md) where compaction has dropped the rows. The log's other rows follow those of the store |
| A checkpoint that a rebuild takes from the store, against the log | None | [Row by row](bugs/rebuild-hides-rows-of-old-logs.md), before the log is truncated |
| A query node's cached segments | Checksum | Unchanged |
| A query node's term files | Collection ID and position | Also the branch |
| A feed's cursor, and so a mirror's source | Collection ID and position | Also the branch and the head |
| A mirror's target | None | The sum of its heads against the acknowledged rows, which the checkpoint stores |

## Options that we rejected

- **A Raft term and index in each seal.** After a rollback of all log disks, the next election has the term that the abandoned history had. The entries then have equal IDs and other rows.
- **An ID that meta nodes commit at each start.** Lease expiries and registrations take revisions before that commit, so the end of the previous history is unknown.
- **A counter of catalog changes.** One lagging log node that accepts the old disk lets gateways raise it.
- **A hash of the last returned row in the cursor.** Compaction drops that row. The cursor is then either refused after ordinary overwrites, or accepted without proof.
- **An identity of the metadata in the cursor.** It misses a rollback of the logs alone, and cannot tell at which position the copy was taken.
- **Sealing the new rows under another name, and continuing.** Garbage collection would then delete flushed rows of the other history.
- **Comparing term files by segment checksums.** A compaction during an ordinary restart would discard them.

## A wrong guess

The branch ID first took 4 further bytes in each entry. `TestStability/twofold_overload` then reached a goodput of 0.85 in seed 1, against the required 0.90 and 0.98 before. Seeds 2 to 12 passed with both formats.
The ID now shares the 8 bytes of the log time, so entries keep their size, and the test passes. That the overload control can miss its target after so small a change is a separate weakness, whose cause we have not found.

## Costs

A page of the feed makes one more call to the log leaders. These are medians over HTTP, from three alternating rounds on a busy machine, with 5,000 rows of 64 dimensions:

| Page | Shards | 7578b9bf | Now |
|---|---|---|---|
| Empty | 8 | 2.8-3.1 ms | 3.7-4.2 ms |
| Empty | 256 | 2.9-3.3 ms | 4.3-5.2 ms |
| 1,000 rows | 8 | 10.0-11.4 ms | 10.8-12.3 ms |
| 1,000 rows | 256 | 11.8-12.3 ms | 12.4-13.4 ms |

A cursor of 256 shards grows from 370 to 727 characters. We did not time the rest: a log node commits one marker for each save of its copy, an epoch begins with one more read of the store, an adopted seal is read twice, and a mirror counts its target once a second.

## Limits

- A branch ID has 22 bits, so one rollback in four million goes unnoticed in a log group. A position has no known branch after 128 later changes of its leader's process, or if it was written below feature version 6; only the head is then compared.
- Only a flush node compares the logs with the store. Writes are acknowledged until it has done so. They stay in the log, and `recover` keeps them.
- If compaction has dropped every stored row at the positions of a term, `recover` cannot tell whether that term's rows are old or new, and the operator must choose.
- If the meta disks and all log disks are old, a snapshot that was created since is unknown. Its document stays only until `recover` replaces the collection, and not at all if no manifest had changed before it.
- A mirror that is killed loses the last second of its cursors. A rollback of its source into that second goes unnoticed.
