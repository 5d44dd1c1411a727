# A small frame put sparse times into a `long`

A lead from an independent model-run test of the clients. Larger frames were refused. A small one also raised on Arrow-backed lists of fixed-size bytes.

**Cause.** The short way reads the frame as objects, and pandas gives sparse times as integers.

**Fix.** Both kinds take the usual way.

**Test.** `test_so_do_sparse_times_and_lists_on_arrow` in `test_small_frames.py`, which failed first.
