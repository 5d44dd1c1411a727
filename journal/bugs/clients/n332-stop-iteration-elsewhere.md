# N332: A handler's `StopIteration` left parts out of a commit, and cut lists short

**Found by** the test that found [N331](n331-generators-do-not-guard-every-jump.md). Release 0.3 has it too.

**Cause.** Both places ran a Python function inside `map`, which takes that exception for its end.

**Fix.** They are comprehensions now, with a test each in `test_stop_iteration.py` that failed first.

**The rest of the kind.** Other uses of `map`, the unguarded jumps of generators, and a scan's `__next__` could still end an append or a scan early.
A count of rows taken against rows fitted was considered. It would miss a list that is cut short, and a reader that is left unread.

| place | fix |
| --- | --- |
| `map` of a Python function | a generator, which turns the exception into a `RuntimeError` |
| a generator with an unguarded jump, as its bytecode shows | a wrapper that tells a true end by its having no traceback |
| a scan's `__next__` | one generator for each batch, joined by `itertools` |

`test_stop_iteration.py` now raises at each function's start and loop's end that five kinds of append and two scans reach in the package. Four of those seven failed first.
A job's own iterator can still end early in that way, as it would in the job's own loop.
