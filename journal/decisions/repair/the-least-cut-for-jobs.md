# A backup takes a job's input only as far as some cursor needs

**The problem.** A backup reads each shard at another time, so a job's output can hold results of rows that its copy of the input lacks. It then read the input again, to its present end, up to ten times.
That reading found newer cursors in the input. A chain of over ten busy jobs ran out of rounds, and a circle never settled. `test_known_recoveries.py` showed the circle.

| option | verdict |
| --- | --- |
| Lift the limit on rounds | Ends chains, at a cost that grows with the square of their length. A circle would run for ever |
| Have the nodes pause the jobs' tables | A backup asks nothing of the nodes, and must work when none runs |
| Stop each replay at the object that a cursor needs | The same cut, but the replay is shared with takeovers, and would gain a mode that only this uses |
| **Remember the states that the replay passes, and choose among them** | Chosen. The replay already shows each state to a watcher |

The inputs that are behind, and every table that feeds them, are read together, and their logs once more. A home's state is kept at each new version, and another tablet's at each seal.
Then each input that is still behind moves to the first kept state that reaches the cursor, and its other tablets to their first states that count the rows of that version.

It ends, because a version is logged before any cursor that names it. So every state that is chosen, and every cursor in it, is from before the end of the first reading, and the second has seen them all.

A trim can hide such a state, and a replaced object makes a table be read again. Then there is another round, and after 100 the run exits with 75 and leaves the last backup as it was.

**My first design** would have failed for any cursor that stayed ahead. But a job that copies a table from the original cluster into its restored clone is ahead for good, and has a new cursor at each reading.
Only a cursor on its input's current timeline can fail a run.

**The price.** Tables that are joined by jobs are read in one cohort, whatever their logged rows take in memory. A run in which no cursor is ahead does nothing new.
