# `transaction commit --replace` with an empty file removed the day

A lead from an independent model-run test of the command line.

**Cause.** The guard that asks for `--no-rows` counted files, and not rows. An export that failed leaves an empty file or pipe.

**Fix.** A replacement whose files and parts have no row is refused. `--no-rows` still removes the rows on purpose.
The libraries have no such flag, and there a commit without rows is the documented way to delete, so they are unchanged.

**Cost.** A job whose day may truly be empty must choose `--no-rows` itself.

**Test.** `test_an_empty_input_empties_no_day_unless_that_is_asked_for` in `test_shell_jobs.py`, which fails on 0.3.0.

## Over HTTP, and Arrow files of no bytes (the rest of N127)

`curl --data-binary @-` behind a failed export emptied the day too. A commit with `replace` is now refused if it announces a body, by a content type or by chunks, and that is empty or blank.
So is `commit-parts` if all its parts are empty. A request with no body and no content type still deletes, as 0.3.0 documents, and so does an empty list of parts.
A sender that gives an empty file neither header cannot be told from that, and **this stays open.** Python's `http.client` sends the same bytes, with `Content-Length: 0`, for a body of `b""` as for none.
So any refusal of the one also refuses 0.3.0's documented delete. `test_nor_does_one_without_a_content_type` is expected to fail.

In a folder, an Arrow file of no bytes passed for an empty part, so the other files replaced the day without it. No Arrow writer that ends well leaves one, so we refused it. We undid that: 0.3 loads such a folder, and `test_empty_parts_do_not_keep_a_folder_out` requires it. 
It is now refused only with `--replace`, where it removes rows, and so is a Parquet file of no bytes. Hive's empty parts have no such ending, and an empty CSV or JSON file is sound.
`test_nor_does_a_file_that_was_never_written_take_its_share` in `test_shell_jobs.py` failed first. `transaction stage` does not know what its part is for, so it still only notes such a file.

`test_cut_arrow.py` and `test_load_choices.py` have the cases. **Cost:** a program that deletes with a content type and no body must drop that header.
