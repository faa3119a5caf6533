# A slow update starved beside inserts of its key

**Found by** independent tests of request histories and of search (model-run).

**Symptom.** With reads of 550 ms, or a condition that took 1.4 s, an update failed after its whole timeout while every insert of its key succeeded.

**Cause.** A reservation lasted 500 ms, and so expired before each next attempt.

**Fix.** The leader times the interval from a write's reservation to its next attempt, and makes the next reservation twice as long, up to 30 s.
The write's retry age would have needed no state, but includes waits for other writes, so that reservations on a hot key would lengthen one another.

**Test.** `TestSlowWriteSucceedsBesideInsertsOfItsKey`. The two original cases now succeed after 5.0 and 5.4 s (one run each).

**Cost.** Inserts of those keys wait for one attempt of the slow write, or for twice that if its gateway fails.
