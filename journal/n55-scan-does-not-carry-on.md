# N55: A scan did not carry on after an added column, or after six breaks

Found by independent model-run tests of the wire protocol and of histories under faults.

**Cause.** A scan that starts afresh gets the newest schema, and any difference was a failure. And every break counted towards a
bound of five, with no pause between them.

**Fix.** Both clients leave out the columns and fields that were added meanwhile. From the second break in a row they pause first.
Java goes on for as long as it is the connection that breaks, since its format carries a node's own failures in a frame.

**Not fixed.** A widened column still fails a scan that breaks among its unmerged rows, since newer values may not fit the type that
the caller was given. Python still gives up at the sixth break without a row: in Arrow's format, an unreadable file looks like a broken
connection. Both are loud, and the manuals say so.

**Tests.** `aScanCarriesOnInItsOwnColumnsWhenOneIsAdded`, `aScanOutlastsSixBrokenConnections` and
`test_a_scan_carries_on_in_its_own_columns_when_some_are_added` failed before the fix. My first version of the second was wrong: its
fake node answered a resumed request with the whole table. Both scripts that showed the bug pass.
