# Waits for changes exceeded a gateway's memory limit

**Found by** an independent model-run test. 1,224 waits on a collection with 4,096 shards took a gateway of 256 MiB to 560 MiB, and searches took up to 17 s.

**Cause.** A wait reserved 8 KiB, but held about 100 bytes for each shard, and a call to each query node.

**Fix.** A feed reserves that memory before it reads the heads. The gateway now peaks at 153 MiB.

**Test.** `TestWaitsForChangesReserveMemoryForTheirShards`.

**Cost.** That gateway admits only 30 such waits. With few shards and two query nodes, it admits about half as many as before.
