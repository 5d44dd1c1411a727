# N62: a legal cursor got a bare 414

**Found by** an independent model-run test of the wire protocol. A cursor under 16 KiB that escaped to over 32 KiB could
not be sent, and the answer had no code.

**Cause.** The request line was limited to 32 KiB, and Vert.x answered what it could not parse by itself.

**Fix.** The limit is 64 KiB, which holds the longest cursor and stream name fully escaped. A request that cannot be
parsed gets an `error` body: `limit_exceeded` if its line or headers are too long, and otherwise `bad_request`.

**Test.** `SentAsIsTest.theLongestCursorFitsAndALongerUrlGetsACode`. It fails on the released build. The script that
showed the bug no longer does.

**Cost.** Such requests get the status 413, where they got 414 or 431.
