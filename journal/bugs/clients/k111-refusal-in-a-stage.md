# An append to a closed writer in an asynchronous stage was lost with exit 0 (K111)

Found by an independent model-run reading of deleted tests (K171). Release 0.2 reported it.

**Cause.** The client took any refusal as heard unless it was thrown on the client's own thread. A stage such as `thenRunAsync` runs elsewhere, and its error goes only into its future.

**Fix.** `Stages` lists the stages of the writers' futures, and looks them over at a close, at the exit, and as the list grows. A refusal that ended one is a loss, until `get` or `join` throws it.
That needs one override, where 0.2 wrapped every method of `CompletableFuture`.

**Not chosen.** A listener on each stage misses one that runs at once. A look at the stack cannot tell whether the stage catches the error.

**Limit.** A future that the program made itself is still unseen, as in 0.2. Unlike then, a handler such as `exceptionally` does not count as hearing.

**Test.** `RefusedStagesTest`, of which 10 cases failed first.
