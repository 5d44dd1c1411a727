# A Python reader that had raised ended cleanly when it was read on

An independent model-run test of the clients saw it once, and a second one reproduced it: a clean end at about 400,000 of 1,000,000
rows.

**Cause.** Arrow was given a generator, and a generator that has raised is finished.

**Fix.** The iterator keeps its failure and raises it again. After any other exception, such as a signal handler's, it raises
`unavailable`, since a batch may have been lost with it.

**Test.** Both cases of `test_a_reader_that_has_raised_raises_again` failed before the fix. The tester's script passes. Polars, DuckDB
and pyarrow already passed a first failure on, and now have a test too. There is no cost.
