# One tree of memory pools, with a checked total

## The problem

Twenty limits each took a share of `row-memory` or of the heap, and none knew of the others. With default settings they added up to over twice the heap.
A takeover during a burst with large scans could therefore end a node, and a `row-memory` larger than the heap was accepted. This is arithmetic: no run had filled them all.

## The options

| option | verdict |
| --- | --- |
| Shrink the limits until they add up | Not built. Each would be under half of what the reference load was tuned for, to guard against a rare coincidence |
| One allocator with one queue, in place of eleven classes | Not built. The classes differ in who goes next (tables, routes, small scans, tokens), and each of those orders mended a fault |
| **Each use is sure of a part, and takes the rest from one remainder** | Built. The users keep their queues, and ask a pool for their limit in place of holding a constant |

`MemoryUse` is the whole table. With default settings the sure parts and the caches take about 3.4 GiB, and the remainder is about 1.9.

No pool wakes another. That is safe because every user already let one piece of work through when it held nothing, and looked again when its own work ended.
So a shortage can make a use work one piece at a time, and cannot stop it. Packing is sure of all of its memory, since it frees the rows.

## What the total does not bound

- That one piece of work of each use, if it is larger than the limit, and the first replay of a takeover.
- Tables, schemas and streams are counted, and squeeze the others, but are not squeezed. Their quota is logged, and a passing scan must not refuse a new table.
- What nobody counts: sockets' buffers, the copies of a reply, a file that maintenance is encoding, a log that is read ahead of a hand-over. A sixth of the heap is left for those and the collector. That sixth is a guess.

Settings are refused only if their own sum cannot fit. Below that the sure parts shrink in proportion, so that a node which ran before still starts.

Three budgets are still static, and are pointed at the node's pools when it starts. Passing them down would have touched every endpoint.
