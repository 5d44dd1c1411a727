# N21: a very large row passed the check, so its file was stored in part

**Found by.** An independent model-run test of the command line.

**How it showed.** A row of 33 MiB, or a legal one of 30 MiB after small rows, stopped a load midway. Every resume
failed at the same place.

**Cause.** The check never applied the 32 MiB limit that sending does, and nothing split a batch that one row, or a
folder's long value, had swollen.

**Fix.** `SendableReader` is the last step of both passes. It halves a batch of over 8 MiB, and puts a single row of
that size through the sender's own validation, naming it if it fails.

**Test.** `test_a_very_large_row_loads_or_keeps_its_file_out` and
`test_a_long_folder_value_does_not_swell_a_batch_past_the_limit` in `proof/acceptance/test_load_ends.py`. They fail on
the released build. The script that showed it now finds nothing wrong.

**Cost and limits.** A row of over 8 MiB is encoded once more in each pass.
