# A large Python write failed once the main thread had ended

**Found by** an independent test of the clients (model-run).

**Symptom.** An upload thread's insert of 1,001 rows raised `RuntimeError`, and the process exited with status 0.

**Cause.** `ThreadPoolExecutor` refuses work after the main thread's end. `asyncio.to_thread` uses one too.

**Fix.** The blocking client uses plain threads and works in the calling thread too, so it also proceeds where no thread can start. The asyncio client converts inline if its executor refuses.

**Test.** `test_large_write_after_the_main_thread_has_ended`, with both clients, in a thread and in an `atexit` handler. It ran on Python 3.11 only.

**Cost.** None measured.
