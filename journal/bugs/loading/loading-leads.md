# Smaller faults of loading, from a tester's leads

**Found by.** An independent model-run test of the command line, which reasoned or saw these without scripting them.

**How it showed.** A `.tsv` file whose header had as many commas as tabs was split at the commas. Unzipped copies of
Parquet files stayed on disk until the command ended. A load that 0.1.0 began under a `dt=` folder was refused as "a
different file".

**Cause.** The separator was judged without the file's name. Copies were deleted only at exit. 0.1.0's fingerprint has
no folder values.

**Fix.** The name's separator wins if the header has it, and a tab wins a tie. A copy lasts for one read, and the copy
of an Arrow file is emptied at its end. A stream whose cursor names the same bytes resumes if the folders change no row.
If they do, resuming would give half the rows a value and half none, so the refusal says that, and how to finish the
load as it began.

**Test.** `test_a_tsv_file_is_separated_by_tabs_whatever_its_names_hold` in `proof/acceptance/test_load_choices.py`, and
`test_copies_of_gzipped_parquet_files_do_not_pile_up` and
`test_a_load_that_began_without_its_folders_resumes_if_they_change_no_row` in `proof/acceptance/test_load_ends.py`. They
fail on the released build. The emptying of Arrow copies has no test.

**Cost and limits.** A gzipped Parquet file is unzipped twice.
