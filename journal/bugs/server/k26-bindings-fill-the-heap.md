# K26: idle connections' stream bindings filled a node's heap

**Found by** reasoning in [the second review](../../decisions/testing/second-review.md), and reproduced by an independent model-run test of limits and access.

**How it showed.** A read token sent 1,024 wrong bindings on each connection. The 691st connection ended a node of 768 MiB.

**Cause.** A connection kept each binding, or its refusal, outside any budget. So were replies that nobody read.

**Fix.** Beyond 16 KiB a connection, bindings and refusals are charged to an eighth of the heap, of which one token gets half. A
binding has no reply, so a connection that finds no room is closed. Unread replies are under [N26](n26-large-replies.md).

**Test.** `GreedyClientsTest.connectionsEndOnceTheirTokensBindingsFillItsShare`. The script that showed it now ends right.

**Left.** A connection's own cost, with up to 64 KiB for a frame under way, is bounded only by the limit on connections.

**Cost.** While a token's share is full, its connections can bind only some thirty streams each.
