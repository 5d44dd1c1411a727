# N361: A refused replacement decided how the next one's rows were read

**Found by** an independent model-run test of the core.

**How it showed.** An HTTP commit with `replace` was refused for a mistyped filter. A float was widened, and the same body was sent with the right filter. It got 200, and 1234567.89 was stored as a float. After a drop and an add of one name, that column was null.

**Cause.** The route stages the body as a part whose id comes from the handle and the bytes, so that a repeat makes the same commit. The refused request left that part, and the next took it for its own.

**Fix.** The id also names the last schema that changed how those bytes are read: one that widened a float, or reused a name. If the commit turns out to have been made, the earlier ids are tried too, which can only confirm it.

**Rejected.** Putting the filter in the id misses a request that is refused for its rights. Putting every schema's id in it makes true repeats unknown after each gained column.

**Test.** `test_a_refused_replacement_does_not_decide_how_the_next_is_read` failed first.

**Cost.** A true repeat after a widening stages its rows once more, and that part expires unused.
