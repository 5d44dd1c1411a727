# The Java client ends by one ordinary shutdown hook

**Problem.** A program that ends with unstored rows must say so and fail. Hooks run side by side, so the client's own cannot know what
the others will still append. To run after them all, it held the monitor of the JDK's private `DeleteOnExitHook`, and read stacks and
thread dumps to see who waited there. Two copies of the client in one JVM each wanted that monitor: an independent model-run test
found such a JVM alive 85 s after `main`, silent, and deaf to SIGTERM. Each of the earlier repairs had added a special case.

| option | why not |
| --- | --- |
| One keeper of the monitor for all class loaders | It still leans on the JDK's insides, and keeps the stalls with virtual threads |
| `append` always waits | A batch takes tens of milliseconds, so every pipelining job would slow down |
| No hook: only `close` promises | A job that forgets to close exits 0 without its rows, which the release promised against |
| **One hook, and a late `append` waits** | chosen |

**The split.** The hook answers for batches queued before the JVM began to end. A later `append` waits for its own batch, and throws.
`append` looks twice whether the JVM is ending, by `removeShutdownHook`, the second time after the batch is visible to the hook. So no
batch falls between the two. What a user's hook catches does not excuse an earlier batch: which hook looks first is chance, and so
would the exit status be.

**What counts as reported.** Only that the client itself threw the failure, outside its own thread. `Outcome` had overridden most of
`CompletableFuture` to judge handlers, and now overrides `get` and `join`. A handler that deals with a failure calls `abandon()`.

**What stayed, and why.**

- An uncaught-exception handler, set only when a failure is thrown during shutdown. Without it a hook whose `append` throws prints a trace and exits 0.
- The hook overrides `Thread.start`, which the JVM calls on the thread that exits. If that is the client's thread, nothing more can be sent, and waiting `connectTimeout` is pointless.

**Wrong guess.** I first took a writer off the hook's list when its last batch was acknowledged. A stage of that batch could then append
after the hook had looked. A writer now stays listed until its stages have run.

**Cost.** Only a halt changes the exit status, so a failure cuts other hooks short. They get two seconds, which also lets a second
copy of the client say its own loss. A user's hook can no longer outwait an outage for longer than `connectTimeout`.

**Tests.** `ClosedLoaderTest.twoCopiesOfTheClientDoNotHoldEachOtherUp`, `ShutdownHooksTest`, `ThrowingHooksTest`, `UnreportedLossesTest`.

**Later.** [Only settling a loss lets a job exit with 0](only-settling-excuses-a-loss.md) replaced the rule for what counts as reported, and the handlers for uncaught exceptions.
