# K147, K12: a stale open fenced a live writer

**Found by** simulator seed 5019490, and the history check on real nodes. In the first, a dead client's open arrived
late for the first time. In the second, a copy came after the tablet had forgotten its writer.

**Cause.** An open fenced whoever had the stream when it arrived. Nothing in it said when it was sent.

**Fix.** An open may carry `replaces`, the token of the only writer that it may fence. If the stream has another,
nothing is logged, and the reply says `held` with the present token. A living client tries again with that, and a dead
one cannot. Tokens are not reused, so no memory of former writers is needed for this. The owner decides before it logs,
one open of a stream at a time, so that 81eacd9e replays the same log to the same state. Both clients and the table
route open this way.

**Test.** `LateOpenTest` has both cases, and both fail on the released build. Seed 5019490 fails there, and passes on
that build with only this change and those for N34, N39 and K13, its checks unchanged. But any change gives a seed
another history, so the scenarios are the better evidence. `open-names-its-predecessor.json` holds both clients to the
exchange. The history check was not run again.

**Cost.** Opening a stream that exists takes two round trips and two log writes. An open without `replaces`, as old
clients send and old nodes forward, is exactly what a new writer of that kind sends, so it can still fence. So can a
late HTTP request to the table route. `LateOpenTest` has the old client, as an expected failure. The checkers still let an open get `stream_fenced` when a rival's overlaps it: it
had the stream, its answer was lost, and the rival replaced it, so it fences nobody.

## Many opens at once

**Found by** an independent model-run test of this fix: 100 simultaneous opens of one stream took 18 s, against 0.6 s in the released build.

**Cause.** Each round had one winner, and every loser tried again, so there were as many rounds as opens.

**Fix.** An open whose third try is held fails with `stream_fenced`, unless its epoch is the higher. Two would not do, since the second may lose to a dead
client's late open. Whoever beats the third has named a token that is newer than this open, so it was alive meanwhile, and could as well have fenced it.

**Test.** `open-gives-way-to-living-rivals.json`, which failed before the fix. On a real node that shared a busy machine, 100 opens then took 2.1 s, and 97 gave way.

**Cost.** The losers of such a race hear of it from the open. In the released build they heard from their first append.

## Opens that name no writer

The HTTP API documents that an open without `replaces` fences whoever has the stream, and clients before the last release send only those.

| option | why not |
| --- | --- |
| Refuse them, or read them as `replaces` 0 | Breaks a documented call. An old client would also take the `held` reply for success, and write under another's token |
| Let such an open take effect at its first append | The former writer would not be fenced when the open returns, and the offset that it gave could go stale |
| Fence only writers that also named none | A script could no longer take a stream from a dead job of the client libraries |
| **Fence only if the caller is still there after a log write** | Built |

What `replaces` really proves is that the caller was alive after the present writer was seen. The owner now gets the same proof from the connection: an open that waited in a
paused node's socket is followed there by its sender's close, which cancels the call long before a log write ends. The table route already made two calls and is cancelled between them.

**Tests.** `LateOpenTest` has a caller that goes, which fails without the change, and one that waits. They replace the expected failure, which asked that a *waiting*
caller's open fence nobody, against the documented call. `test_late_opens.py` sends both HTTP routes to paused real nodes.

**Cost, and what is left.** One more log write for such an open of a stream that exists. A request that a proxy holds on an open connection, or whose sender vanished without a
close, is exactly what a live new writer sends. Only `epoch` or `replaces` can order those, and the manual says so.
