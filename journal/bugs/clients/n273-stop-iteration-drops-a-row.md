# N273: A signal handler's `StopIteration` made a transaction drop one row

**Found by** an independent model-run test of [N124's fix](n124-series-rows-in-a-transaction.md), which brought it in. No release had it.

**How it showed.** About one job in eight committed 49,999 of 50,000 rows, with no error.

**Cause.** `groupby` called a Python function for each item. The exception lost that item, and passed for the end of a group. It is [N224](n224-stop-iteration-ends-an-append.md)'s mistake, made again beside its fix.

**Fix.** The function is called in a generator, which costs two more steps for each row of an iterator. That was not enough: see [N331](n331-generators-do-not-guard-every-jump.md).

**Test.** `test_a_signal_that_raises_stop_iteration_drops_no_row` raises at every line, and failed first.
