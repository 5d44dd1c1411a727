# N512: A failure that only ended some kinds of worker gave exit 0

**Found by** an independent model-run test of K112's fix. No row had been acknowledged.

**Causes.** The client did not know `multiprocessing.pool.ThreadPool`. With `asyncio.to_thread` and `run_in_executor`, asyncio's own report of an unread error counted as the job's reading it. So did awaiting it through `asyncio.wrap_future`.

**Tried.** A change that knew both pools, and took asyncio's report as a sign that nobody had heard, mended the first three. The test of 200 pooled tasks in `test_logged_errors.py` failed with it, so it was left out. The likely cause was [N531](n531-an-error-on-its-way-counted-as-heard.md), and not that change.

**Fix.** An error is judged when it can go no further: as it is collected, or at the exit. It was dropped if a pool or a thread's wrapper caught it last, if Python reported it, or if it lies unread in a future of asyncio's.
The exit fails if some were dropped, and none was caught or read. Each batch's future now has an error of its own, since a shared one has only one traceback.

The client no longer keeps errors, so both limits on their number are gone, and with them N531's race. Keeping the newest 64 had also forgotten a job that read or caught an older one.

**Test.** `test_whatever_kind_of_worker_it_is` in `test_logged_errors.py`, whose losses exited 0 before.

**Cost.** If a failure is still in doubt at the exit, the client looks once through the collector's objects.

**Limits.** An asyncio task's error counts as caught once anything has asked the task for it, as `gather` does for all of its tasks.
