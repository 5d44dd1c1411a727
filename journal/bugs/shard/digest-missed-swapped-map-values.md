# The digest of a batch missed a map whose values had changed places

An independent model-run test appended `{"m": {"p": 1, "q": 2}}`, and then `{"m": {"p": 2, "q": 1}}` at the same offset. The second
was acknowledged as a repeat, and dropped. Counters such as `{"clicks": 1, "views": 0}` make that an everyday collision.

## Cause

A map must hash alike in any order of its entries, since a retry may list them in another. `BatchHasher` did that by giving
everything inside a map the same place. Keys and values were then two unrelated bags for the whole batch. It also missed
a reordered list inside a map, and maps that had moved between two middle rows.

## Options

| option | verdict |
| --- | --- |
| Hash entries in their order | Refuses a true repeat. |
| Work out each slot's place again for every field below the map | Needs no memory, but reads the keys once for each such field, so a wide struct multiplies the work. Not built. |
| Keep a 32-bit path for each slot inside a map: its parent's place, mixed with its key or its index | Chosen. One more pass over the lengths, and four bytes a slot while the batch is hashed. Columns without maps hash as before and allocate nothing. The speed was not measured. |

The hashes of maps changed, and the numbers in `BatchDigestTest.theHashesAreFixed` with them. No release had stored one.

## Floating-point keys

Such keys were at first left out of their values' places, since a widening may change them, and so swaps among them went unseen. Their values now
count by key in the half of the digest that is ignored across a widening, and without a place in the other half. Narrowing every key to a float
would have been shorter, but text rounded twice can differ from text rounded once, and a true repeat must never be refused.
