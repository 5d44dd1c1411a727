# A late copy of a staged batch let its part be committed again

**Found by** independent model-run tests of tables and of recorded histories (N106). A copy that a relay had held for 3 s arrived after the commit. A second commit of that part then doubled its rows.

**Cause.** A commit removed its batches without trace, so the copy was staged as new.

**Fix.** From level 4 a table's home remembers committed batches: the last 64 at any age, and up to 100,000 within an hour if its ration allows. A copy is answered from that and stages nothing.

**Test.** `RepeatedCommitsTest.aLateCopyDoesNotBringACommittedPartBack`.

**Cost.** About 100 bytes for each. Keeping them for all of `part-retention` would have let a busy job fill a node.

**Left.** A staging call carries no date, so a copy that outlasts that memory is staged again. Rows double only if a job then commits the part a second time. `TransactionsTest` in the core has that as an expected failure.

**Why the rest cannot be mended in bounded memory.** Take two histories of one table with very many committed parts. In one, part P was among them, and in the other it was not. The same call then arrives, to stage P.
It must stage nothing in the first and must succeed in the second. A part's id is any UUID, and the call has nothing else that says when it was made. So the home would have to tell every id that it has ever committed from every other.

| option | why not |
| --- | --- |
| Date the call at the node that receives it, as a post is | It misses a copy that waits in a proxy, or in the socket of a frozen node, which is how this was found. It would also refuse good batches for a wrong clock |
| Have the client date it, or fetch a ticket first | A call without one must still be taken, since 0.3's clients and the documented calls have none. Clients' clocks are not trusted |
| A filter of fixed size over all ids | As it fills, it takes new parts for committed ones, and they can never be stored |
| Keep every id in the store | The table's state would grow for ever, and each new part would need a look-up there |
