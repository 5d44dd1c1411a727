# One request with a huge text ended a small node

**Found by** a model-run reading of `TablesApi.create`, as a lead.

**How it showed.** A node with a heap of 256 MiB was sent 63 MiB of `columns`. It ran out of memory and exited, with no answer.

**Cause.** The only limit on a body's bytes was the one that is meant for rows. The parser holds a text as characters, and then copies it twice, before any rule about
columns can see it. The routes that alter, scan and resume a checkpoint read their bodies in the same way, as do `/v1/calls` and the connection.

**Fix.** A body may have 16 MiB besides its rows. The largest schema fits, even with every letter of its names escaped. `StrictReader` passes over a larger body once, keeping
nothing, and refuses it with `limit_exceeded`. Other nodes are exempt, since one call may carry all of a table's schemas.

| rejected | why |
| --- | --- |
| A smaller limit for each route, from `Content-Length` | `/v1/calls` and the connection carry both rows and schemas |
| The parser's own limit on a text | In JSON the rows are a text too |

**Tests.** `test_huge_bodies.py`, whose node died before the fix. `StrictReaderTest` holds that rows do not count, in JSON or CBOR.

**What the fix missed.** An independent model-run test named the huge field `rows`, on a route that has none, and the node died as before. Those routes now limit the whole body, and `test_huge_bodies.py` and `StrictReaderTest` have the case.

On `/v1/calls`, 63 MiB of Base64 under `rows` ended it too, until [a later fix](base64-rows-end-a-small-node.md).

**Cost.** A body of over 16 MiB is scanned twice. It still arrives whole before it is refused, within `request-memory`.
