# A late copy of a staged batch let its part be committed again

**Found by** independent model-run tests of tables and of recorded histories (N106). A copy that a relay had held for 3 s arrived after the commit. A second commit of that part then doubled its rows.

**Cause.** A commit removed its batches without trace, so the copy was staged as new.

**Fix.** From level 4 a table's home remembers committed batches: the last 64 at any age, and up to 100,000 within an hour if its ration allows. A copy is answered from that and stages nothing.

**Test.** `RepeatedCommitsTest.aLateCopyDoesNotBringACommittedPartBack`.

**Cost.** About 100 bytes for each. Keeping them for all of `part-retention` would have let a busy job fill a node.

**Left.** A staging call carries no date, so a copy that outlasts that memory is staged again. Rows double only if a job then commits the part a second time. `TransactionsTest` in the core has that as an expected failure.
