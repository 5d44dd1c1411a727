# A repeated restore of one table succeeded though the table had changed

A finished `restore --table` may be run again, since its user may not know that it finished. The second run compared only the number of rows, so it exited with 0 on a table that had lost some and gained as many.

| option | verdict |
| --- | --- |
| Always refuse a second run | A script that retries after a lost reply would fail on a sound table |
| Require the table's position to be its first commit's | A small restore goes through the log, and shares that commit with any job that started early |
| **Compare the schemas, and a sum of the rows' hashes** | Built. It reads the source and the table once, and only on a repeat |

Success now means that the table holds just the backup's rows, so one that has only gained rows is refused too. `test_one_table.py` deletes a row and adds one.
