# Ctrl-C on a pipeline stored half a line of CSV as a row

Superseded by [the rule for a last line](half-a-piped-line.md).

**Found by** an independent model-run test of the command line.

**How it showed.** In 7 of 12 runs of `curl URL | tidewater append`, the last row had an amount such as 123456 for 1234567890123. The command counted it as loaded, so following its advice kept it.

**Cause.** The signal kills the producer too, which ends the pipe inside a line. The load took that for the end of its input, and had queued the row before the JVM acted on its own signal.

**Fix.** Piped CSV that ends inside a line waits 2 s before that end is passed on. A signal closes the writer meanwhile. The other formats, and gzip, show by themselves that they were cut.

**Rejected.** Refusing such a last line: CSV needs no final line break, and many programs write none.

**Test.** `test_a_last_line_without_its_end_waits_for_the_signal_that_may_have_cut_it` failed before the fix. It checks only the wait, since the race would make it depend on the machine's speed. The finder's script stored no cut row in 12 runs.

**Cost and limits.** Such a load takes 2 s longer. A JVM that needs longer than that to act on a signal can still store the row, and so can a producer that dies alone: nothing in a pipe tells that from its end.
`test_known_operations.py` has that producer, as an expected failure.
