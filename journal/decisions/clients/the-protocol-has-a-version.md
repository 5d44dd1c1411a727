# The protocol has a version, and a part's name has a stamp

**Problem.** On a WebSocket, a node could not tell a library, which never sends other rows to a used offset, from a hand-made client, which might. So it acknowledged
a batch that it could not compare, with a flag that such a client was likely to overlook. Nothing on a connection said which answers a client understood.

## The version

| option | why not |
| --- | --- |
| A query parameter | Nodes of 0.4 refuse parameters that they do not know, so new clients would fail during an upgrade |
| Always answer `commit_forgotten` | A writer of 0.4 would fail for good when it resends after a takeover |
| **A header, answered in `hello`** | chosen. Old nodes ignore it, and its absence means version 1 |

My first plan had the libraries take every `commit_forgotten` of their own batches as success. But the owner gives that code also where it has evidence *against* the batch, such as an
offset from before the writer opened. Those must stay failures. So only the error that replaces `unverified` carries `next_offset`. The change lies at the two ends of the socket, and relays
and mixed clusters need nothing else. A hand-made client of version 1 still gets `unverified`, which is an upgrade note.

## Parts

A copy of a staging call that came after its commit was forgotten staged the part again, and a second commit of that name doubled the rows.

| option | why not |
| --- | --- |
| Remember committed parts for longer | Any bound can be outwaited |
| The staging call names a log position, and the owner keeps a horizon | It needs a stored field, a new field in every append, and a way for long tasks to refresh it |
| A third field in the part's text | A driver of 0.4 would refuse the names that newer tasks, or the HTTP route, hand to it |
| **A stamp within the id** | chosen. Old committers pass it on and are protected too |

The stamp is a hash of the key of each batch's upload. A late copy has another upload, answers to no name, and expires as garbage. I first worked it out from the time of staging, so that nothing new would be stored.
But a restore gives staged batches new times and new keys, and their names then stopped working, so the stamp is stored. Nodes give stamps from level 5, since
an owner of 0.4 would not find the stamped id. A part that a client of 0.4 stages has no stamp, and keeps the old limit of an hour.

## A batch names its schema

After `accept-loss`, a schema's id can pass to other columns. Every token is fenced then, but a task's part has none, so its native rows could fill the wrong column. The Java client guarded against
that by reading the table again after each part, which a hand-made client would not think of. A part's batch now carries a hash of its schema, the owner compares it, and version 2 demands it.
Batches of streams and commits do not carry it, since their tokens already prove as much. The second reading stays only for parts without a stamp, whose owner may run 0.4, so each part takes one call fewer.

## Handles

A handle without a schema, which only 0.3 made, was read by the first schema's names over HTTP, and put values in a renamed column. Guessing is safe only while no name has
been reused, and that check was code for 0.3 alone. Every handle must now name its schema.

## When a staged part expires

Parts expired by the store's clock alone, so one wrong `Date`, at staging or later, deleted them early. A part is now dated by the later of the two clocks, and expires by the earlier. It also expires once
one owner has watched it for the whole period, so that a node whose clock is years out cannot keep it for ever.
