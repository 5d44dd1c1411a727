# N26: four small requests from a read token ran a node out of memory

**Found by** an independent model-run test of limits and access.

**How it showed.** Each request had 10,000 describes of a table of 10,000 columns. One alone got `internal`, and four ended the node.

**Cause.** All of a request's replies were encoded into one array, with no bound. Only a request of exactly one description was
budgeted, and only after it had been encoded. Connections did not budget tablets, streams or converted rows either.

**Fix.** `ReplyMemory` charges a reply by an estimate of its size as soon as it is ready, before it is encoded, until it has left.
One that finds no room becomes `busy`, and nothing keeps it. A lone description waits its turn, now for 30 s at most. The budget
is a 24th of the heap, at most 256 MiB, and apart from that of requests. One token gets half. A reader that does not take a reply is cut off.
Listings of one tablet's streams share a look-up, as describes do, and waiting descriptions share one copy of their definition.

**Not chosen.** Streaming the replies would bound the array but not the replies, which are copies when they come from another node.

**Tests.** `LargeRepliesTest` got no `busy` without the fix. The script that showed it now ends right.

**Cost.** A request whose replies pass a 64th of the heap, or 64 MiB, must send some calls again. The sizes are estimates.
