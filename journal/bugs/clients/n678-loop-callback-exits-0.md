# N678: A failure that only ended a callback of asyncio's loop gave exit 0

**Found by** an independent model-run test of [N512's fix](n512-more-workers-end-unheard.md).

**Cause.** On the main thread, the client watched an error only inside a task, and `call_later` runs none.

**Fix.** It watches whenever a loop is running, and knows the loop's own frame as one that drops errors.

**Test.** The cases with `in_loop` in `test_logged_errors.py`, whose losses exited 0 before.
