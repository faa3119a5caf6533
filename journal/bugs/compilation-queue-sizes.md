# Long interpreted filters delayed the compilation of short ones

**Found by** an independent test of the search fixes (model-run). While 300 clients sent distinct interpreted filters of 13 KB, a short new filter or condition
of another collection timed out after 10 s. On d25c06e it took 6-8 s.

**Cause.** [The admission of compilations](filter-compilation-admission.md) had one FIFO queue for all interpreted expressions. Its limit assumed the cost of parsing,
but such a filter takes about 30 ms to compile, so a full queue lasted about 10 s.

**Fix.** Three ranges of sizes each have a queue, and the queues get the same permits in rotation. In two runs of the original case, the slowest short request took 0.11 s.
A smaller single queue was not tried: it would refuse the short filters too.

**Test.** `TestShortInterpretedFilterPassesAFullQueueOfLongOnes`.

**Cost.** A gateway queues up to 9 MiB of interpreted expressions for each permit, instead of 4 MiB. Expressions of one range still wait for each other, whatever their collections.
