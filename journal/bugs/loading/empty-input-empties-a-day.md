# `transaction commit --replace` with an empty file removed the day

A lead from an independent model-run test of the command line.

**Cause.** The guard that asks for `--no-rows` counted files, and not rows. An export that failed leaves an empty file or pipe.

**Fix.** A replacement whose files and parts have no row is refused. `--no-rows` still removes the rows on purpose.
The libraries and HTTP have no such flag, and there a commit without rows is the documented way to delete, so they are unchanged.

**Cost.** A job whose day may truly be empty must choose `--no-rows` itself.

**Test.** `test_an_empty_input_empties_no_day_unless_that_is_asked_for` in `test_shell_jobs.py`, which fails on 0.3.0.
