# N67: A job on `ProcessPoolExecutor` exited 0 without its rows

Found by an independent model-run test of the clients. The worker failed at its exit, but the executor ignores that status.

**Cause.** `append` waited for its acknowledgement only in daemon processes, and this executor's workers are not daemons.

**Fix.** It waits in every child of `multiprocessing`, unless the stream is in a `with` block or the append comes from a callback.

**Test.** `test_a_task_of_a_process_pool_executor_hears_of_its_lost_rows` failed before the fix. The script that showed the bug
passes with all three ways of starting a worker.

**Cost.** Outside a `with` block, such a child has one batch under way at a time. A plain `Process` was later
taken out of this again: see `new-appends-wait-in-a-plain-process.md`.
