# An unknown row replaced a later write of a shared client

**Superseded** by [the fence of a shared client](../client-key-fence.md): the verdict below was wrong, and the clients now prevent this.

**Found by** an independent test of the cluster (model-run). **No bug.**

**Symptom.** Under faults, a strong search and a strong export each returned a row whose write had ended as unknown, although the same goroutine's next write of that key had succeeded.
Neither read's position was recorded, so they could have been stale.

**Check.** We reran that load with the position of every read, more exports and more short timeouts: three runs of 240 s under faults, with 48,760 successful and 50,883 failed inserts.
58 reads of a row had this symptom, 16 of them in exports and 14 in searches. Each read's position was beyond that of the successful write, so none was stale.
No read returned an older acknowledged version, and the six writers with a client of their own never had the symptom.

**Cause.** A write fences the sequences below its client's lowest pending one. While another goroutine's older write is pending, that does not include the abandoned write, which can therefore still commit.
That is within the meaning of an unknown row. The pages of both clients now say so.
