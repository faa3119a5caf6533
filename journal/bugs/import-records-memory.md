# Listing import records exhausted a meta node's memory

**Found by** an independent model-run test.

**Symptom.** With 1,024 records of 15 KB and 64 callers that listed them, a meta node with a limit of 256 MiB took 1.3 GB.

**Cause.** One list could have 16 MiB, and nothing bounded the concurrent lists.

**Fix.** A record has at most 1 KiB, and a gateway requests four lists at a time. The reproduction's records are now refused. With records of 1 KB instead, the meta node peaked at 69 MiB and the gateway at 77 MiB, and every call succeeded.

**Tests.** `TestListOfImportRecordsIsSmall`.

**Cost.** The names and types of an import's new partition columns must fit in about 1 KB.
