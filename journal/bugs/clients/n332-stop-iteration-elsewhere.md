# N332: A handler's `StopIteration` left parts out of a commit, and cut lists short

**Found by** the test that found [N331](n331-generators-do-not-guard-every-jump.md). Release 0.3 has it too. **The kind is still open.**

**Cause.** Both places ran a Python function inside `map`, which takes that exception for its end.

**Fix.** They are comprehensions now, with a test each in `test_stop_iteration.py` that failed first.

**Left.** Other uses of `map`, and the unguarded jumps of a dozen generators, can still end an append or a scan early. Only a signal handler that raises this one exception does it.
Mending each loop would depend on the compiler's layout. A count of rows taken against rows fitted would not, and is untried. The same file has a reader's case, which is expected to fail.
