# A wait for the first exception made a job exit 0 without its rows

**Found by** an independent model-run test of the clients. A fenced job called `concurrent.futures.wait` with
`FIRST_EXCEPTION` after its batch had failed, and ignored the result. It printed nothing and exited 0.

**Cause.** That `wait` calls `exception()` on the futures that are already done, which counted as telling the job. It is
the same mistake as [asyncio's](asyncio-hides-a-failed-stream.md).

**Fix.** A look from the futures' own module tells the job nothing.

**Test.** The first case of `test_a_wait_for_the_first_exception_tells_nothing` failed before the fix. The second shows that a job
which looks ends well.

**Cost.** None.
