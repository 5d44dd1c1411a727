Superseded in part by [one connection](../clients/one-connection.md): credits replaced admission.

# What a node refuses, and where

*What does a node refuse, and where?*

## A missing field is not zero

Jackson fills an absent number with 0 and an absent string with null. An append without `offset` would then look like a
repeat of the first batch, be acknowledged, and lose its rows. Listing required fields by hand would go stale, so the
reader takes them from the records' own `@Nullable` marks, which NullAway already holds the code to. Calls are read one
by one from the token stream, so that a bad one spoils only itself without the body being built as a tree.

Changing one byte of a valid CBOR request, 300 times, found one fault: a refusal quoted half a surrogate pair, the CBOR
writer would not encode it, and every reply in the request became a 500. Answers now replace such text, and calls that
would put it in the log are refused.

## Memory is charged as bytes arrive

Reserving a body's announced length is simpler, but four senders who announce 64 MiB and stall would hold the whole
default budget. So the headers only give an early refusal, and a body is charged for what has come.

The first rule let a body larger than the budget in only when nothing else was in flight. A test with a small budget
showed that this can be never: it was refused because another request held 297 bytes. Now any body is let in while the
others hold under a quarter of the budget, so the true bound is the larger of the budget and a quarter of it plus 64 MiB.

Health checks, status and metrics read no body and are outside the budgets, or overload would hide itself and get the
node restarted.

## Connections need a bound too

The first version bounded requests and bytes but not connections. In a run of `short` on a starved machine, clients
opened a new connection for each flush while the last was unanswered, and within about 3 s nodes had no descriptors left.
That took their pack cache, their store sockets and their links to peers, who counted each other dead. Clients now hold
back, and a node keeps 2,500 descriptors for itself. At the limit it closes the connection that has been idle longest
rather than the newest, so that idle sockets cannot lock out a job that has work. It never closes a peer's. The bound
has been tested at a limit of 100, not yet against that flood.

## A scan holds its thread while it plans

Sixteen scans run at once, which bounds their memory. A plan made before the wait for a thread could outlive its packs
and holds logged rows, so planning happens on the thread, and a scan of a tiny table keeps one for a log write and a few
reads. Many small scans at once are therefore limited by `scans`, not by CPU.

## A small request can be a large batch

Under a kilobyte of Arrow with a dictionary, or 45 kB of `{}` lines for a table of a thousand columns, decodes to over
100 MiB. The budget for bodies sees neither. Small requests are decoded on the event loop that read them, so 48 of either
kind killed a node with a heap of 768 MiB, and would have held up its pings if they had not.

| option | why not |
| --- | --- |
| Refuse batches that grow past some ratio | Honest ones do: sparse rows, repeated strings, zstd |
| A semaphore round every decode | Blocks event loops, and a Python client's small batch waits behind the large ones |
| Charge the decoded size to the request budget | It is known only after the memory has been taken |
| **Try within 8 times the request's size, and send what does not fit down a lane of its own** | Kept |

The try wastes little, because the decoders pay before they allocate. The lane decodes one batch at a time, only on the
shard's owner, and just after asking whether the node has room, so its queue holds request bytes alone. Tablets take
turns, so a flood delays another table's large batch by one decode. A stream's later batches follow it through the lane,
to stay in order. The price is that a node takes such batches at one core's speed. The ratio of 8 is a guess, not tuned.

The same 48 requests now leave the node up, while 40 other tables are created, written and checkpointed.

## A stuck log refuses before memory does

Appends used to queue behind a log write that the store would not take until `row-memory` was full. At a low rate that
takes hours, in which a writer sees only timeouts. A shard whose write has waited 6 s now answers `busy`, and says why.
