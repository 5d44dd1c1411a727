# Drawn changes on real nodes

*Do a table's changes still agree with a model when they are mixed, and nodes die during them?*

The drawn test in `test_removing_rows.py` has only deletes and replacements, and `DrawnChangesTest` has no nodes.
`proof/acceptance/test_drawn_changes.py` extends the first one's model with retention, renamed, dropped and gained columns, partitioning and sort orders.
Among them it draws appends, a writer that keeps its first column names, and reads since a position. It compares every value of a scan after each of 64 steps, and PyIceberg's at the end.
It is a test of its own, because more choices in the old one would have changed what that one draws.

| problem | choice |
| --- | --- |
| Free draws can leave a change out. | The steps are a shuffled deck, so each change comes three times without a kill and once with. |
| A kill just after a call begins may hit anything, or nothing. | The store's proxy kills the table's owner at its next write to the log. The seed says whether that write lands. |
| Rows expire in the background. | An expired row may be missing, but may never return, and a delete's count is exact but for such rows. Ending a retention first waits for the rows that were too old when it was set. |
| A change of owner may skip a check for expired rows, and the next is hours away. | That wait sets the retention again, but only if the shard's epoch has changed. |

## Results

It found no fault in the product. Seeds 2 to 20 passed once each (`--seed N`), and seed 1, which CI runs, ten times of ten.
On 12 cores of a busy machine a run took 74 s by itself, and 93 to 138 s beside other runs. Retention removed rows three to eight times for each seed.
The first draft failed once by its own fault: it asked for the epoch, without retrying, at the node that was being killed.

Seed 1 caught all three faults that were put into the product to try it:

| fault | how it failed |
| --- | --- |
| A repeated rename is not recognised. | `schema_conflict`, after a kill |
| A read since a position overlooks replacements. | no `rows_replaced` |
| Retention goes by the first column of times. | the old rows never expired |

It does not draw nested fields, widening, a dropped column's name used again, a namespace's rules or a restore. It checks that the partitioning and the order are
recorded and change no row, but not how the files are laid out.
