# A new retention left unmerged rows for up to six hours

`table retention` says how many rows it will erase now, and counts unmerged ones. But expiry works on the base table, so those waited for their merge and then for the next look.

A change of retention now also takes a checkpoint, and looks again when that ends. The first look does not wait for it, or one unreachable tablet would keep every expired row.
A checkpoint at each look was turned down: it costs every table four seals a day, and later rows are within the stated grace anyway. A new table with its namespace's default takes none.
If the owner dies in between, its successor looks within the usual interval.

The first version of `RetentionTest`'s case failed with the fix too. It wrote several batches, and in the simulator a row's time follows from its batch's number. With one batch it fails only without the fix.
