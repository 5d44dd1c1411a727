# An `Error` in a step that nobody waited for vanished, and its work hung

**Found by** a review, after a stack overflow in a chain of futures had left appends hanging.

**Cause.** A `CompletableFuture` keeps whatever its step throws. The loop's handler, which stops the node, saw only what a task itself threw.

**Fix.** The futures that the loop's code starts from are `WatchedFuture`s, and so is each that follows from one. A step that throws an `Error` on the
loop's thread leaves it there, and the loop hands it to its handler when the task ends. It is not reported at once, since the stack may be full.

| rejected | why |
| --- | --- |
| Stop on any future that fails with an `Error` | One table whose pass overflows a worker's stack would kill each of its owners in turn. Only the loop's state is half changed |
| Report only futures that have no dependants | Most chains end in a `whenComplete` that has handled the failure and still carries it |

**Test.** `ThreadSchedulerTest` tries each kind of step. It replaces `KnownErrorsTest`, whose one case it includes.

**The rest of the steps.** That first fix watched no step that was added by an `Async` method, or directly to `allOf`, to a finished future or to a request of the store.
The log's own write is such a step. `WatchedFuture` now has the `Async` forms, and the protocol, the store's retries and the router make their futures with `Futures`.
Ten more cases of `ThreadSchedulerTest`, and all five of `ErrorsInStepsTest`, failed before. A full heap was never among the swallowed errors: the JVM is started so that it exits on one.

**Cost.** One small object for each step, and one more future for each `allOf` and each attempt at the store. An `Error` on a pool's thread still only fails its future, on purpose,
and whoever waits for it is told.
