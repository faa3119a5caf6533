# A recovery lost writes that a quarantined WAL held

All three cases need two damaged log disks.

**A former leader's uncommitted rows replaced acknowledged ones.** Found by an independent test of recovery (model-run). The survivor's log was longer than the quarantined ones of a later term, and only lengths were compared.
A quarantined log that reaches a row of a later term now replaces the survivor's uncommitted suffix. Its last term alone is not enough: behind a hole, that would discard acknowledged rows that only the survivor has.
The report also lists the position through which the kept rows are known to be committed. `TestQuarantineOfALaterTermReplacesAnUncommittedSuffix` and the tester's script pass.

**A node that returned during the recovery was ignored if its WAL was quarantined.** Found by a code review (model-run). The last check now asks for quarantines too, and fails so that the next run includes them.
`TestRecoverIncludesANodeThatReturnsWithAQuarantinedWAL` failed without the fix.

**A third quarantine deleted the first**, which could be the last copy of a group without a quorum. Found by the same review. The node now deletes only a WAL whose placed groups all reach as far in a later one. `TestQuarantineKeepsTheOnlyCopyOfAGroup` shows it.
This costs a scan of the quarantined WALs at the third, and the space of those that are kept until they expire.
