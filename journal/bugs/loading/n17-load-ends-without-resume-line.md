# N17: a load stored every row, failed without saying so, and its retry doubled them

**Found by.** An independent model-run test of the command line.

**How it showed.** With standard output on a full disk, or SIGTERM after the last batch, the load looked like one that
had stored nothing.

**Cause.** The resume line was withdrawn before the stream was deleted and the result printed. The result of withdrawing
was ignored, so a signal could also print a resume command for a stream that the main thread went on to delete.

**Fix.** One `LastWord` now covers the whole command, and is replaced as the truth changes. The result is printed before
the stream is deleted, and until then the note gives the count stored and the resume command. Once a signal has taken
the note, the main thread stops at its next step, so the stream that the note names stays. A failure to delete the
stream is a note and exit 0. Planning the test showed that `Terminal.print` held the lock that the note needs while it
waited for a slow reader, so it now writes outside it. A load of several batches names its stream before it sends, for
ends that run no hook: SIGKILL, and running out of memory.

**Test.** `test_a_load_that_cannot_print_its_result_can_be_resumed` and
`test_a_load_that_is_stopped_after_its_last_batch_can_be_resumed` in `proof/acceptance/test_load_ends.py`. They fail on
the released build. The script that showed it now finds nothing wrong.

**Cost and limits.** A signal waits up to 3 s to hear of the batches already sent. A retry that ignores what was
printed, without `--stream`, is a new load and still doubles rows.
