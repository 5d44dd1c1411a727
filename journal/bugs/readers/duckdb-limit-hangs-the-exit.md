# A job that ran a DuckDB `LIMIT` on a receipt never exited

Found by an independent model-run test of the clients. The job gave the right rows, ran its last line, and stayed.

**Cause.** DuckDB reads through a thread of Arrow's, which reads ahead in Python after the query has ended. If the interpreter ends
meanwhile, that thread never returns, and Arrow waits for it.

**Fix.** An exit handler fails the readers that such threads ask for more, and waits until none has been in a reader for a second. The
second is for Arrow to let go of the reader, of which nothing tells us. A read that stalls for over 30 s can still hang the exit.

**Test.** The job in `test_read_ahead.py` and two plain ones hung in 6 of 6 runs before the fix, and in none of 18 after it, with a wait
of 0.2 s. The tester's script happened to pass on my build before the fix, so it shows nothing here. My first test stalled the scan at a
fixed byte, which the read-ahead never reached.

**Cost.** A job that ends right after a DuckDB query takes up to a second longer.
