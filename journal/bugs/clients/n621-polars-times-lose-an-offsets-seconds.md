# N621: Old times in a Polars frame moved by up to 30 s

**Found by** an independent model-run test of the clients. It took a frame that travels row by row, `on_rejected`, and a zone whose offset once had seconds, as Monrovia's did.

**Cause.** If one time of a column has nanoseconds, the whole column travels as text, so that a node can refuse that one. Polars rounds an offset to minutes when it prints it.

**Fix.** The text is in UTC.

**Test.** `test_a_time_keeps_its_seconds_beside_one_that_is_set_aside` in `test_ordinary_frames.py`, which failed first.
