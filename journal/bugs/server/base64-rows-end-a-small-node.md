# A JSON call full of rows ended a small node

**Found by** an independent model-run test of [the limit on texts](huge-text-ends-a-small-node.md).

**How it showed.** A node with a heap of 256 MiB ran out of memory on 63 MiB of Base64 under `rows`, on `/v1/calls`. If `rows` came before `op`, a valid batch of 30 MiB was enough.

**Cause.** The parser held the text as characters, two bytes each, and copied it before it decoded it.

**Fix.** In a JSON body of over 16 MiB, `StrictReader` decodes `rows` straight from the body into an array of the right size.

**Rejected.** Refusing by the size of the heap. What a body cost depended on the order of its fields, so any limit would have refused batches that worked.

**Tests.** `test_a_json_call_full_of_rows_is_refused` in `test_huge_bodies.py`, whose requests ended the node before. `StrictReaderTest` holds that escapes are read, and that bad Base64 still spoils only its own call.

**Cost.** Such rows are decoded twice, the first time to count them.

**Later.** JSON Lines could decode to 128 MiB whatever the heap, and were then encoded into as much again. That ended the same node, and a sender's retries would end the next.
A node now decodes a batch or a post to a sixth of its heap at most, which changes nothing from 768 MiB on. A small node may thus refuse what a larger one takes, and says so.
Shrinking only the encoder's buffer would not do, since the columns alone can fill such a heap as they double. The test is in `test_huge_bodies.py`. In one run each, as CBOR and as a post, the same node also refused 63 and 40 MiB of long strings, and stored 30.
