# PyIceberg's `not like` skips a truncated partition

**Found by** an independent model-run test of the clients and the stock readers. **It is open,** as part of [K10](k10-stock-readers-wrong-rows.md).

**How it showed.** On a table partitioned by `truncate(1, code)`, `code not like 'test%'` left out `tokyo`, with no error.

**Cause.** PyIceberg cuts the filter's prefix to the partition's width, and so rules out every file under `t`. It reads nothing else of the file first.

**Why the writer does not help.** Any value that is at least as long as the width can be lost this way. Listing those under the spec with no fields, as for
[nulls](null-partition-is-unequal.md), would leave such a table with no partitions for any reader. That was judged from PyIceberg's code, and not built.

**Test.** `test_known_readers.py` has it as expected to fail. Filtering after reading avoids it.
