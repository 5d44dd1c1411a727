# N74: A scan that carried on succeeded with the rows of a new table of the same name

Found by an independent model-run test of scans, in Python. The Java client did the same in its new test.

**Cause.** A break among the unmerged rows starts afresh by name, and only the schemas were compared.

**Fix.** A resumable response names its table's id in `Tidewater-Table-Id`, and both clients give up with `no_such_table` if it
changes. The id is not in the resume token, because clients pass that to nodes of the earlier release during a rolling restart.

**Tests.** `aScanDoesNotMoveToAnotherTableOfTheSameNameHoweverOftenItIsAsked` and
`test_a_scan_does_not_move_to_another_table_of_the_same_name` failed before the fix. The script that showed the bug passes.

**Cost.** One header. The check needs a new client, and both responses from new nodes.
