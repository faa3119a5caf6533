# An unconfirmed absence ended the wait for a witness

**Symptom.** A review of [the leased absences](../two-intact-zones.md) found this history, and a script in the simulation lost a change with it. No release has the bug, and it was not run on processes.

1. A is killed. C records its absence permanently, and C's disk is copied.
2. A returns. C would readmit it once B has stored a later counter, but B's disk is slow.
3. A goes silent again. B still commits, so C begins a leased absence, which B does not confirm either.
4. B fails, and A returns. C readmits it without a witness, and the two commit a change.
5. A fails, C's copy is restored, and B returns. They serve without the change.

**Cause.** A lease gets its expiry time with its confirmation, so before that it counted as expired. That is right for a first absence, on which no copy can rely yet. In step 3, it replaced the wait that guarded the permanent record.

**Fix.** A lease that begins during such a wait has no expiry until its confirmation. That proves that a majority has a later counter than the copy.

**Test.** `TestUnconfirmedAbsenceKeepsTheWitnessOfAPermanentRecord`. 300,000 random schedules had missed the history, so a mutation that they do not detect does not show that a rule is redundant.
