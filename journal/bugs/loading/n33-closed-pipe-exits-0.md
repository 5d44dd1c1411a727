# N33: a failed command exited 0 when its output's pipe closed

**Found by.** An independent model-run test of the command line.

**How it showed.** `checkpoint` of a missing table into `head`, and `status | true` with no node, exited 0 under
`pipefail`.

**Cause.** A closed pipe was an exception that ended every command as done, before it had reached its verdict.

**Fix.** `Terminal.print` drops what nobody reads, and the command carries on to its own exit code. That covers
`verify`, `bench` and `checkpoint --timeout` too. Only `scan` treats a closed pipe as its end. `status --watch` stops
with its last verdict, and `seal` fails, since its tickets are its whole result. A broken pipe was also recognised by
its English words, so under `LANGUAGE=de` a scan into `head` failed; the words are now learnt from a pipe that is broken
on purpose.

**Test.** `test_a_closed_pipe_does_not_change_a_verdict` and `test_a_closed_pipe_ends_a_scan_quietly_in_any_language` in
`proof/acceptance/test_load_ends.py`. They fail on the released build. The script that showed it now finds nothing
wrong.

**Cost and limits.** `seal | head -n 1` over several tables may now exit 1.
