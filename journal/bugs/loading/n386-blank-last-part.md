# A commit went ahead without a failed last task's part (N386)

Found by an independent model-run test of the clients. With `--part "$a,$b"` and an empty `$b`, the commit exited 0 and saved its cursor.

**Cause.** The parser of options drops empty texts from the end of a list.

**Fix.** The command splits the list itself, so a blank is refused wherever it stands.

**Test.** `test_a_list_of_parts_cannot_end_with_a_blank` in `test_load_choices.py`, which failed first.

**Cost.** A script that always ends its list with a comma must drop it.
