# The memory of one search

## Problem

A search kept the estimate of every scanned entry, at 5 bytes each. One of an unknown topic scans about 800,000 entries of 2.5 million, and the node discarded its buffers afterwards.
In the first seconds of a new topic, a query node therefore ran 10 garbage collections and took 200,000 page faults a second. Growing the estimates took 31% of the searches' CPU time,
and the node used only 8.5 cores while 400 reads waited. At 80 million entries and 71 started searches, the buffers could take 28 GB (calculated).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Pool the large buffers | It removes the garbage, but not the memory |
| Scan only the entries with a large residual | It would also save the scan, but at 64 dimensions the residual does not tell a topic from other rows |
| Drop the worst blocks, and repeat the search if it needs them | A later page would then depend on the layout of the lists, which differs between mirrors |
| **Drop the worst blocks, and restore them by a second scan** | No result changes, which the model test checks with limits of 1 to 1,024 blocks |

The limit is chosen by the blocks' lowest estimates. One chosen by single estimates would keep only the topic's rows, whose scan estimates are far too low, and so would nearly always scan twice.

## Result

`production --preload-rows 2500000 --key-count 10000000 --drift-fraction 0.25` on one 32-vCPU VM, after its first run. Only the first 3 s count.

| Build | Refused searches | Longest probe, ms | From the extension's publication to its use, s |
|---|---|---|---|
| Before, two runs | 2,119; 3,249 | 701; 1,413 | 1.3-1.6 in the first |
| After, two runs | 0; 0 | 454; 127 | 0.24-0.34 in the first |

The last run also had the other changes up to b7851bb. Over its 60 s, the findable p99 was 56 ms, while the host took up to 5 cores.
