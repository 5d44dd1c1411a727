# N512: A failure that only ends some kinds of worker still gives exit 0

**Found by** an independent model-run test of K112's fix. **It is still open.** No row had been acknowledged.

**Causes.** The client does not know `multiprocessing.pool.ThreadPool`. With `asyncio.to_thread` and `run_in_executor`, asyncio's own report of an unread error counts as the job's reading it. So does awaiting it through `asyncio.wrap_future`.

**Tried.** A change that knew both pools, and took asyncio's report as a sign that nobody had heard, mended the first three. The test of 200 pooled tasks in `test_logged_errors.py` failed with it, so it was left out. The likely cause was [N531](n531-an-error-on-its-way-counted-as-heard.md), and not that change.

**Test.** `test_an_awaited_failure_that_only_ends_its_task_fails_the_job` is expected to fail.
