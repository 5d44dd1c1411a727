# An empty file argument loaded the whole working folder (N387)

Found by an independent model-run test of the clients, with an unset variable. Earlier days' files were loaded again.

**Cause.** To Java, the empty path is the working folder.

**Fix.** The command line refuses an empty path, in every command.

**Test.** `test_an_empty_argument_is_not_the_working_folder` in `test_load_choices.py`, which failed first.
