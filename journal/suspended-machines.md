# Suspended machines

Go's monotonic clock stops while a machine is suspended. A code review found that a resumed query node could therefore use an old
freshness proof for up to 900 ms. Looking for other ages on which correctness depends found a worse case: the retry age in both clients and in
the gateway. A laptop that sleeps for over 5 minutes during a write resends it with an age of a few seconds, the log has forgotten the producer,
and the write is applied again over any newer one.

| Option | Assessment, on paper |
|---|---|
| `CLOCK_BOOTTIME` | Exact for a suspension that the kernel knows of. It is specific to Linux, and a system call from Go |
| Compare both clocks with their values at the start | A backward step of the wall clock would hide a later suspension |
| **The larger advance of the two clocks, for each interval** | Chosen. `time.Now` already reads both, on every platform |

A forward step of the wall clock now expires the proofs until the next head poll, and one of over 4 minutes fails the writes that are being retried.
Neither gives a wrong answer.

A hypervisor that freezes every clock of its guest remains undetectable until the guest corrects its wall clock. Strong reads and reads
with a position do not depend on a clock. The tests inject clock readings; no machine was suspended.
