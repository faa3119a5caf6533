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
