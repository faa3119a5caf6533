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

## Preemption on virtual machines

That last conclusion was wrong for separate VMs. Saturated query nodes were 17-43% idle, and a trace showed that most of the scheduling delay followed `Yield`.
Three 8-core VMs each held 1.5 million rows of 768 dimensions, under 8,000 offered searches/s and 3,000 rows/s. Each figure is the searches/s of 6 s after a restart.

| Time slice, first level, workers | VM 1 | VM 2 | VM 3 |
|---|---|---|---|
| 1 ms, 4 ms, 7 | 6,067; 6,304 | 4,474; 4,695 | 3,510; 2,642 |
| 4 ms, 32 ms, 7 | 7,654; 7,825 | 4,435 | 4,174 |
| 4 ms, 32 ms, 8 | 8,717; 8,069 | 3,251; 5,948 | 3,512; 3,670 |
| The same, no inline jobs | 7,684 | 5,911 | 4,894 |
| The same, inline jobs, no thread priority | 8,153 | 5,652 | 4,639 |
| 4 ms, 32 ms, 12 | 7,891 | 4,969 | 2,798 |

On VMs 2 and 3, one start of the second row met its predecessor's lock, so the first figure of the third row follows a 26 s outage. The longer limits gave 1.25, 0.97 and 1.36 times the rate.
The first level of 32 ms was rejected: beside 64 costly jobs of its class, a cheap job then waits 1 s in `TestCheapJobWaitsForAboutOneTimeSlice`. Only longer slices were kept, and their gain alone is unmeasured.
