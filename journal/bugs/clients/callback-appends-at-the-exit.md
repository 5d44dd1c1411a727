# What a Python callback appended during the exit was not waited for

**Found by** trying a lead of an independent model-run test of the clients, which had seen such an `append` raise `RuntimeError`.

**How it showed.** A job sent each batch from the callback of the one before, and its main thread ended. The callback's `append` queued its rows and raised, Python only logged that, and the job exited 0.

**Cause.** An append during the exit waits for its own batch, which a callback cannot do. The exit had already made its list of what to wait for. It was first judged loud, and left.

**Fix.** The exit, and an `exec`, let the callbacks of the batches that they waited for run, and go round again if one appended. A chain that goes on for the connect timeout ends the process with status 1, and
so does a callback that appends after the last round.

**Tests.** `test_what_callbacks_append_during_the_exit_is_stored` and the test after it failed before the fix.

**Cost.** A job whose callbacks append for ever used to exit 0 at once. It must now stop them, or abandon the stream.

**Java differs.** Its last check covers what was appended before every hook had ended. A stage that appends later is like a daemon thread, so a job must wait for its last future.

**Two gaps,** found by a later model-run test. The limit counted the first flush, so a long backlog and one callback's append gave status 1 with every row stored. It now starts after that flush.
And a callback that was still running when its stream had been closed was cut short, with status 0. A batch is now owed until its callbacks have run, so one that blocks delays the exit by the connect timeout.
Both cases of `test_one_callbacks_append_is_stored_though` failed before that.
