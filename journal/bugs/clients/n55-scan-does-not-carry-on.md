# N55: A scan did not carry on after an added column, or after six breaks

Found by independent model-run tests of the wire protocol and of histories under faults.

**Cause.** A scan that starts afresh gets the newest schema, and any difference was a failure. And every break counted towards a
bound of five, with no pause between them.

**Fix.** Both clients leave out the columns and fields that were added meanwhile. From the second break in a row they pause first.
Java goes on for as long as it is the connection that breaks, since its format carries a node's own failures in a frame.

**Left at first.** A widened column still fails a scan that breaks among its unmerged rows, since newer values may not fit the type that
the caller was given. Python still gives up at the sixth break without a row: in Arrow's format, an unreadable file looks like a broken
connection. Both are loud, and the manuals say so.

**Tests.** `aScanCarriesOnInItsOwnColumnsWhenOneIsAdded`, `aScanOutlastsSixBrokenConnections` and
`test_a_scan_carries_on_in_its_own_columns_when_some_are_added` failed before the fix. My first version of the second was wrong: its
fake node answered a resumed request with the whole table. Both scripts that showed the bug pass.

**Widened columns, later.** Both clients now give the values in the first type, and fail only on one that it cannot hold exactly. Both libraries round a
double into a float without complaint, so that is checked apart. `andWhenOneIsWidened` and `test_and_when_some_are_widened` failed before. Java converts such rows
one by one, and still fails if one struct has both gained and widened fields.

**Python's sixth break, later.** At each sixth break without a row it asks for the same rows in the native format, which carries a node's failure. If one comes, it is
raised, and now names its file. Otherwise the scan goes on. It still gives up if the native response is whole and Arrow's breaks six times more.
Trying for ever was rejected, as it would never report an unreadable file, and so was a mark in the Arrow stream, which changes the protocol.
`test_a_scan_carries_on_after_any_number_of_breaks` was expected to fail before. `test_a_python_scan_names_a_file_that_fails_it_midway` has the other side.

## A widening beside a struct's new field

An independent model-run test of these fixes found that a Java scan threw "a column has changed" if it broke after both, though every value fitted. Python's carried
on. `FirstSchema` left out added columns, but not added fields, before it narrowed the rows. It now leaves out both, at no cost.
`BrokenScansTest.andWhenAStructHasGainedAFieldAsWell` failed before the fix.
