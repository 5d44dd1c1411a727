# K106: A Spark query whose checkpoint folder was deleted stored its input again

An [earlier model-run test](engines-skip-other-rows.md) found it, and the manual stated it as a limit.

**Cause.** Such a query has a new id, and so a new transaction.

**Fix.** A query's cursor ends with a digest of its folder's path. A query's first commit fails if another transaction has that digest, and names the one to delete.
A query with `replace` cannot double rows, and is not checked. A name of its own for each folder would have doubled the names in use.

**Test.** `test_spark.py::test_a_query_whose_folder_was_deleted_stores_nothing_again_unasked` failed before the fix.

**Left.** A query that has stored nothing since 0.3 has no digest, and one in another folder is another query.
