# Spark's `.changes` missed rows, and our follower doubled them

An independent model-run test found the first and the third. The second turned up while the first was traced.

**On a receipt.** A pinned name was served with only the few snapshots in its file, behind the `overwrite` that stands for expired ones. So `.changes` gave the last 7 commits
of 35, with nothing expired. It is now served with its whole history. That is safe, as a version keeps every segment that it lists for the retention.
The price is that a receipt loads as slowly as a plain name: 470 bytes a snapshot. The file at `metadata_location` still has only the newest, which the manual now says.

**From an expired time.** With a `start-timestamp` before the history, Iceberg walks back through the parents. It fails if it meets a parent that is gone, and takes a snapshot
without one for the table's first. [Our root](n27-incremental-scan-skips-a-commit.md) had none, so we gave the later rows in silence where Iceberg's own tables give an error.
The root now has a parent that no snapshot ever had. Two simpler ids would have brought N27 back: with the real parent's, or with the id that the parent had when it was the root,
an incremental scan from there is accepted and skips a commit.

**After a table is made again.** A stream that has read nothing has no snapshot in its checkpoint, and one that finds an empty table forgets its own. Either then takes the new table's
rows for more of the old one's, on Iceberg's own tables too. Starting the stream at a real snapshot would close only the first hole. So the example keeps the table's id, and compares it
before it starts and after it has loaded the table. Spark's SQL cannot show a UUID, so the catalog also serves it as the property `tidewater.table-id`.

**Tests.** In `test_history.py`, each seen to fail first: `test_a_receipt_has_the_history_that_its_table_had`, `test_changes_since_a_time_that_has_expired_are_refused`
and `test_the_spark_recipe_refuses_a_table_that_was_made_again`. The history check had told the root by its lack of a parent, and now does by its operation.
