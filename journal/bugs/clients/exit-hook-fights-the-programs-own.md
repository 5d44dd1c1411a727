Superseded by [one ordinary shutdown hook](../../decisions/clients/one-shutdown-hook.md).

# The Java client's exit hook cost rows in programs that had a hook of their own

Found by an independent model-run test of this round's fixes, against the released build. K6's fix brought in the first three:

- A hook that appended 2,000 batches and closed its writer had taken 1 s. It stored 51 rows in a grace period of 10 s.
- A hook that waited in `close()` through a node's restart had stored every row. It was halted after the connect timeout, with none.
- A job that caught a failure through `allOf`, resumed and stored every row, exited 1.
- A hook that appended through `async()` still lost its rows, with exit 0.

**Cause.** Once the JVM was ending, each blocking append waited for its acknowledgement, and an asynchronous one did nothing. The
client's hook gave up whoever else was waiting. Only some of a future's methods counted as seeing its failure.

**Fix.** An append during shutdown starts a thread that holds the appending thread's monitor until the batches are settled. The JVM
cannot finish joining that hook meanwhile. The client's hook does not give up while a wait that began during shutdown goes on. The
`Async` handlers count as seeing a failure.

**Tests.** Five cases of `ShutdownHooksTest` failed before the fix. The tester's script passes, but for `allOf`.

**`allOf`, later.** It reads a future without calling it, so that look cannot be seen. Counting a future's dependents was rejected, since an
`allOf` that nobody joins would then hide a loss. Instead, a job that opens the stream again and asks where to resume counts as told. Merely opening does not.
`norIsOneThatCameThroughAllOfOnceTheJobHasAskedWhereToResume` failed before that. A job that does not resume still hears of the failure twice.
The way of waiting that is described here was [replaced](java-hooks-joined-and-halted.md).

**Cost.** The JVM joins only its hooks, so one that has a pool's threads append must close the writer afterwards, as in the released
build. If a thread that is no hook begins to wait during shutdown, and the cluster stays down, the JVM ends with a line on standard
error and its own status, which may be 0.
