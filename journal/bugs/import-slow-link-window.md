# An import timed out on a link of 4 Mbit/s

**Found by** an independent test (model-run), once, and reproduced behind a proxy of 500 kB/s.

**Symptom.** The import failed after 34 s with no row written.

**Cause.** It began with four batches of 4 MiB, which share the link, and so each needed 34 s of its timeout of 30 s.

**Fix.** The bytes in flight start at one batch. They grow by each batch that takes under 5 s, up to four, and return to one after a slower batch. Smaller batches would cost every fast link more calls.
The same 7,000 rows of 768 dimensions then took 43.6 s, which is the link's time (one run each).

**Test.** `TestImportSendsNoMoreThanItsLinkCarriesWithinTheTimeout`.

**Cost.** The first three full batches overlap less, as do those after an overload. One batch must still fit into `--timeout`, which by default takes 1.2 Mbit/s.
