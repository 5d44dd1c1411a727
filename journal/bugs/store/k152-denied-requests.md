# K152: nodes send the store requests that it denies

**Found by** a reading of the code that keeps connections ready. **It is still open.**

**Cause.** Idle connections are kept open by an unsigned `HEAD /`, up to 200 a second from each node.

**Weighed, and not built.** Signed requests are billed: 17 million a day for each node, at that rate. Sending none lets the store close the connections, and each burst of checkpoints then starts with hundreds of handshakes.
TCP keep-alives do not count as activity for an HTTP server.

**Test.** `FrontEndsTest.keepingConnectionsReadySendsNothingThatTheStoreDenies` is expected to fail.
