# A history checker seemed to miss a read that preceded an earlier one

**Suspicion.** A separate Python checker tests itself with 18 planted violations. In some runs it missed the one in which a read sees less than an earlier read through the same gateway.
`test/audit` might have had the same gap.

**Cause.** The planting was wrong, not the check. It moves one count 0.6 s later, and assumes that the same gateway answered a newer read in that time.
While the gateway is down or the writes stall, there is no such read, and the changed history is correct.

In one history of 362a797c (45 s, with faults), a separate computation found that 196 of the 204 eligible counts become violations, and 8 do not.
The checker reported all 6 that were sampled from the former, and none of 6 from the latter. The other planted violations were not examined.

**The audit.** It had one planted case of this kind, in which the read saw an empty log. `TestCheckerRejectsOnlyAReadThatPrecedesAnEarlierReadOfItsGateway` now plants a read that is one position behind,
for all 25 pairs of read calls. The checker rejects each, and accepts the same read if it is concurrent or goes to another gateway. It needed no change.
