# N75: A scan that outlived its version was told `no_such_table`

Found by an independent model-run test of scans. The table was alive, and the message spoke of a receipt that the caller never had.

**Cause.** A resumed scan looks its version up as a pinned name does, and got that look-up's error.

**Fix.** Both clients then describe the table. With the same id they raise `unavailable`, and with another `no_such_table`.

**Rejected.** Having the node answer `unavailable`. Released clients send a request that is refused with that code again for ever, and
the node cannot tell an expired version from a dropped table's. So its code stays, its message names both causes, and the HTTP manual
says how to tell them apart.

**Tests.** `aScanThatOutlivesItsVersionIsToldToRunAgain` and `test_a_scan_whose_version_is_gone_says_why` failed before the fix. The
script that showed the bug passes.
