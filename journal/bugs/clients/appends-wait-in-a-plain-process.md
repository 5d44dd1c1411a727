# A plain `multiprocessing.Process` could append only five batches a second

Found by an independent model-run test of this round's fixes, against the released build. 100 appends outside a `with` block took 20 s, where they had taken 0.5 s.

**Cause.** N67's fix made `append` wait in every child of `multiprocessing`, and not only in a pool's workers.

**Fix.** It waits in daemons, and in a process that runs an executor's worker function. A plain `Process` reports lost rows by its
exit status, as it did when released.

**Test.** `test_plain_processes.py` failed before the fix with each way of starting a process. The tester's script passes, and so
does N67's test.

**Cost.** The worker function's name is private to Python. N67's test fails if it changes.
