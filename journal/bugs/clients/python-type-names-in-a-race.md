# Python's `add_column` raised `TypeError` when a rival got in first

**Found by** an independent model-run test of the cluster, in which four threads each added a column.

**How it showed.** With the type `text`, `bigint` or `bool`, three of the four got `TypeError: decimal128() takes at least 1 positional argument`. With `string` or `long` all succeeded. `list<string>` always failed, with a message about an id.

**Cause.** After a conflict the client compares the table's schema with the one that it wanted, in case the conflict was with its own lost call. It knew only the names that nodes send, and took any other for a decimal.

**Fix.** The client turns a name into its usual spelling first. A nested type as text is refused with the advice to give an Arrow type.

**Test.** Four of the five cases of `test_type_names.py` failed before.

**Cost.** The five other names are now listed in the client as well as in the node.
