# Sharing a query node's cores

## Problem

A search of the lists kept its core until it ended, and all reads waited in one queue. A batch of 64 searches whose filters test 50 substrings of a caption made a search of another
collection, with 1,000 rows, fail after 10 s. Only filters that need the interpreter had workers of their own, and this one does not.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Classify more filters as expensive | The cost also depends on the attributes' sizes, the selectivity, `top_k` and the data |
| Time slices in one queue | A cheap search waits one slice for each costly one, and under overload all searches finish late together |
| Least run time first | Costly searches starve during an overload of cheap ones, and all of them are started and hold their buffers |
| Abort a costly search and repeat it in a slow queue | It bounds the buffers, but wastes up to half of the work when most searches are just over the threshold |
| A multilevel feedback queue for each collection and kind, under weighted fair queueing | Chosen |

Within a level, jobs run in the order of their arrival, so an overload of equal searches preempts nothing. A class starts no further search while 64 are preempted, which bounds threads and
buffers; that many costly searches thus delay cheap ones of the same collection and kind, and no others. A preempted search takes references to its views, because its read epoch would
keep every replaced chunk of the collection in memory.

The scheduler replaced the scanner's semaphore, the interpreter's workers and the pool of low-priority threads.

## Result

With the batch above, on 8 cores of a machine with a load average near 100, the slowest of 141 searches of the other collection took 60 ms, and none failed.

Saturated query nodes on 8-core VMs used only about 5 cores. The scheduler does not leave them idle: on a shared machine, the seven search threads of a saturated node
ran for 6.2 s each second and waited in the kernel's run queue for 0.76 s.

## The cost of a preemption

That last conclusion was wrong for those VMs, on which waking a thread is slow. An execution trace of a saturated node had 1,017 wake-ups of search threads in 0.31 s. Each waited 0.7 ms
on average while it held the right to a core, which is 2.3 cores. Most of that time followed the end of a 1 ms time slice, because filtered and unfiltered searches take turns.

A slice now lasts 1 ms for each core but one, up to 8 ms. A cheap search can wait that much longer if all slices end together. Goroutines without threads of their own would pass a core without
the kernel, but cannot have a lower priority than the application of writes.
