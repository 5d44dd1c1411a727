# N831: Spark's default CSV loaded with its backslashes doubled

A lead from an independent model-run test of the clients. 0.3.0 has it too.

**How it showed.** Spark 4.1 writes `a\b,c` as `"a\\b,c"`, and that was stored with two backslashes.

**Cause.** Spark escapes with a backslash, and only between quotes. In other CSV the same bytes mean two backslashes.

**Fix.** A file that has Spark's kind of name is refused if a quoted value's backslashes and quotes could all be such escapes. `--quoting csv` says that they are text. A value with a lone backslash or a doubled quote shows that by itself.
We did not decode them, since Spark gives the same names to files written with another `escape`.

**Tests.** `test_sparks_escapes_are_not_taken_for_text` in `test_load_choices.py`, which failed first, and the one after it.

**Limit.** A renamed, piped or posted file has no sign of Spark, and is read as ordinary CSV.
