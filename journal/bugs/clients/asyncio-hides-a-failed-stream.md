# A future that was wrapped for asyncio and never awaited made a job exit 0 without its rows

**Found by** an independent model-run test of the clients, as a lead.

**How it showed.** With a fenced stream, asyncio logged an exception that was never retrieved, and the job exited 0.

**Cause.** `asyncio.wrap_future` copies a failure as soon as there is one, on the job's own thread. That counted as telling the job.

**Fix.** The stream remembers the copy, and the job counts as told only once asyncio has marked its exception as retrieved.

**Test.** The first case of `test_asyncio_tells_only_a_job_that_looks` failed before the fix. The others show that a job which looks ends well.

**Cost and limits.** It reads a frame and a private mark of asyncio's, which the test watches. A task that awaits the copy counts as the job, even if nobody awaits that task.
