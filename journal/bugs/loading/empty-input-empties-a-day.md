# `transaction commit --replace` with an empty file removed the day

A lead from an independent model-run test of the command line.

**Cause.** The guard that asks for `--no-rows` counted files, and not rows. An export that failed leaves an empty file or pipe.

**Fix.** A replacement whose files and parts have no row is refused. `--no-rows` still removes the rows on purpose.
The libraries have no such flag, and there a commit without rows is the documented way to delete, so they are unchanged.

**Cost.** A job whose day may truly be empty must choose `--no-rows` itself.

**Test.** `test_an_empty_input_empties_no_day_unless_that_is_asked_for` in `test_shell_jobs.py`, which fails on 0.3.0.

## Over HTTP, and Arrow files of no bytes (the rest of N127)

`curl --data-binary @-` behind a failed export emptied the day too. A commit with `replace` is now refused if its body is empty, blank or missing. So is `commit-parts` if all its parts are empty.
An empty list of parts still deletes, on nodes of 0.3 too.

The first fix spared a request with no body and no content type, since 0.3.0 documents that as a delete. But Python's `http.client` sends the same bytes for a body of `b""` as for none, so an empty file still emptied the day.
A refused delete costs one edit, and an emptied day may be beyond repair, so both are refused now.

In a folder, a file of no bytes passed for an empty part, so the other files replaced the day without it. We first refused Arrow files of no bytes in every load, and undid that: 0.3 loads such a folder, and `test_empty_parts_do_not_keep_a_folder_out` requires it.
Then we refused only Arrow and Parquet, and only with `--replace`. That missed the commonest case, a shell's `>` before an export of CSV or JSON that failed. The rule is now:

| command | refuses an input of no bytes, gzipped or not |
| --- | --- |
| `transaction commit --replace` | of any name, and a pipe |
| `transaction stage`, and any other `commit` | if it is named as Arrow or Parquet, of which no writer that ends well leaves one |

`stage` still takes an empty CSV or JSON file. That is a sound file, and a task with no rows is ordinary.

**Tests.** `test_nor_does_one_without_a_content_type` in `test_cut_arrow.py`, and the three after `test_an_empty_input_empties_no_day_unless_that_is_asked_for`. All failed first.

**Cost.** A program that deletes by a commit without a body must send `commit-parts`. Spark's and Hive's empty parts must be deleted before a replacement. There, a pipe among other inputs is copied to disk first.
