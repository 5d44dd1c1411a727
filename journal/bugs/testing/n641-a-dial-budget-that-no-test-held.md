# N641: no test noticed a client that dialled without a budget

**Found by** the first run of every mutation since 0.3.0: `C06-dial-without-a-budget` was the only one of 73 to survive. The fault was in the test, and the client was right.

**Cause.** The scenario silenced the nodes for 3 s at a time. A job dials twice in all of that, with or without its budget. When it last dialled more was not traced.

| each of 18 silences | dials | without the budget |
| --- | --- | --- |
| 2 s | 1 | 1 |
| 3 s | 2 | 2 |
| 5 s | 5 | 13 |
| 8 s | 22 | 53 |

The budget is for dials beside an open connection, which probably explains the last row.

**Fix.** `RelayTest.aJobWhoseNodesAllStutter…` keeps its case and its limit, and has one of 5 s too, held to the same three dials and one in each 20 s.
