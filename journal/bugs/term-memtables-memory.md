# The term memtables of many collections exceeded the memory limit

**Found by** an independent model-run test. With 64 filtered attributes in each of 100 collections, a query node of 256 MiB took 1 GiB.

**Cause.** The limit applied only to a column with a full and a frozen memtable. Deferred rows, up to 64 KiB in each column, were not counted at all.

**Fix.** One counter has all deferred rows and memtables of the node. At the limit, a column leaves a record uncovered before it allocates anything, and a lookup or 16,384 such rows start a build. That replaces the discarding of memtables. The node now peaks at 117 MiB.

**Test.** `TestMemtablesOfManyColumnsStayWithinTheMemoryLimit`.

**Cost.** While memory is short, filters evaluate the uncovered rows one by one, and maintenance flushes small memtables early.
