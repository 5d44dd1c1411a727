# The Java client's threads never ended (K126)

Known from a reading of the code. Each Flink job that brought the jar leaked its class loader.

**Cause.** All clients shared one static group of event loops.

**Fix.** Each shared loop counts the clients that hold it, and ends when it has no holder, task, timer or socket. Later work starts a new one, so a closed client still answers with an error.
Shutting a loop down at once would have dropped the timers of calls under way, which would then never return. The loops have no group, since a group's end starts a thread of Netty's that is no daemon.

**Test.** `ClosedLoaderTest.noThreadKeepsTheLoaderOnceTheLastClientIsClosed`, which was an expected failure.

**Limits.** A thread outlives the last `close` by half a second, or until its last timer. The shutdown hook still keeps the loader of a client without `abandonWritersAtEnd`. The connectors set that.
