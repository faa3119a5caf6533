# Suspects about writes that were no bugs

| Suspect | Finding |
|---|---|
| Below feature version 4, an import's resend of unknown rows lacks its fence | By reading: the resend holds the same rows. Later batches wait for it, and their lowest pending sequence fences their own shards in every version. The final close is recorded wherever the resend wrote. Only an attempt that outlasts the retry window passes, like any [without a ticket](write-tickets.md) |
| A key's reservation can outlast an insert's timeout | By reading: only beside a write whose attempts take over 5 s. The insert fails retryably, and has not been applied. A shorter reservation [starves that write](slow-update-starvation.md) |
| `FAILED_PRECONDITION` matches no sentinel error in Go | None is documented. `Error.Code` has it |
| A dropped collection cannot be purged while its name is an alias | Reproduced, and intended: a purge of an alias could be meant for its target. `snapshot list` and `snapshot delete` under that name erased the drop |
| A purge with `keep_live` erases the snapshots from before an undrop or a recovery | By reading: they belong to an earlier collection of the name, with another ID, and a purge must erase those |
| Both clients ignore a request ID on a delete by filter | True, and promised: a repeat is a new evaluation. Sending the ID with their ticket would make a repeated takedown delete nothing. They fence the attempts of one call [as a producer](abandoned-filter-delete.md) |
| The permits for costly conditions count wall time, so a gateway that lacks CPU also queues cheap updates | True by reading, and left. No result changes. Such an update waits only while half as many requests as cores hold a permit, and then for slices of 5 ms in order of arrival. CPU time would need a locked thread for every update |
