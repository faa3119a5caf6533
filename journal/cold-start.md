# Starting with 100 million rows

## Problem

A query node maps every segment, verifies every byte, quantizes every vector and indexes every key before it answers. A profile of such a start
showed most CPU time in the kernel. The key index grew step by step, and an insert into a new table first *reads* its slot. The kernel maps the shared zero
page for that read, then copies it at the write and interrupts every CPU to flush the old mapping. That profile's numbers are not recorded.

## Change (2069936)

A rebuild sizes the index once, from the manifest's row counts, and a new table is cleared, so that each page faults once.

The method: `bench preload --rows 100000000` into `veclog dev` (64 dimensions, 7,385 objects, 30 GiB with garbage), stop it, evict its files with
`FADV_DONTNEED`, start it, and time the first successful search. Each of the two query nodes loads every shard. One run each, on one VM:

| | First search | Read | CPU of one query node: user, system | Heap per row | Anonymous memory |
|---|---|---|---|---|---|
| 058b20a | 14.7 s | 29 GB | 63-64 s, 59-62 s | 16.7 bytes | 2.3 GiB |
| e49e952 | 12.0 s | 34 GB | 51-52 s, 13-14 s | 19.7 bytes | 1.9 GiB |
| e49e952, files in the page cache | 7.3 s | 0.6 GB | 56-58 s, 9-10 s | 19.7 bytes | 1.9 GiB |

The commits also differ in sketches and checksums, so only the system time is this change's own gain. The second row was the first start after
the load, and read 5 GB more. The index is 70% full after a rebuild, where growth leaves it between 56 and 85%; the target is 24 bytes per row.

On a VM without AVX-512, f25685f took 16.0 and 14.6 s, with 74-75 s of user and 15 s of system time per query node. A time limit cut off a third run.

## Roofline

The 12.0 s start reads 2.9 GB/s, the highest rate that we have seen from this disk, and the CPUs wait for it for 38% of the time. The warm start shows what
is left: quantization takes 33% of the CPU time, checksums 27%, the index 12% and system calls 9%.

| Option | Verdict |
|---|---|
| Keep codes across restarts, and verify vectors lazily | Not built. It would read about a third of the bytes (calculated), but codes would need a stored format, and a node would answer from files that it has not verified |
| One checksum pass instead of three | Not built. It saves CPU time, and a cold start waits for the disk |

## A restart under load

A query node with 3.4 million rows of 768 dimensions served again 12 s after its start, on separate machines. Its segments were verified after 2 s. For the next 9 s it used 2 to 3 of its 8 cores,
and read 2,000 index files at about 230 a second: 8 shards were rebuilt at a time, and each read its files in turn. A shard now gives up its slot once its key index is built.
Up to 64 small files are read at once, but only one large file for each core, or the reads would share the CPU until their timeout. The two checksum passes of the scrub use the faster IEEE polynomial, whose gain was not measured apart.

| 1.5 million rows in 86 shards, 4,000 rows/s, 40 ms for each index file, 6 cores shared with the cluster | All shards have lists, s | All are fresh, s |
|---|---|---|
| Before | 7.8, 7.9, 8.5 | 8.5, 9.3, 10.3 |
| After | 2.5, 3.0, 3.3 | 3.8, 3.8, 4.5 |

The start takes 9 to 11 core-s, so its roofline on these cores is about 2 s. Without the delay, the old build spent about 3 core-s on four checksum passes, 2.3 on adding entries, and then waited 1 s for the [replay pacer](replay-pacing.md) to raise its rate.
Verifying vectors lazily and a faster start of the pacer were not built.
