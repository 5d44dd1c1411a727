package io.tidewater.simulator.world;

/**
 * The processor time of each kind of work, on a node that has {@link Hardware}. A real node has too many jobs to simulate
 * quickly, so each simulated job stands for ten, and whatever grows with the jobs costs ten times its real price. The prices are
 * fitted to the small nodes of {@code scripts/trouble}: see journal/decisions/testing/finite-simulator.md.
 */
public enum Cost {
    /** Any task on any thread. */
    TASK(3_000, false),
    /** What a task costs more when it finds its core asleep, with cold caches. A busy node is spared it. */
    WAKING(200_000, false),
    STORE_REQUEST(200_000, false),
    /** A read or a write on a connection that carries only the nodes' own calls. */
    PEER_PACKET(35_000, false),
    /** A read or a write on any other connection, however many frames it has. */
    PACKET(25_000, true),
    FRAME(10_000, true),
    /** What an answer costs besides its frame, if it is a failure. */
    REFUSAL(30_000, true),
    HANDSHAKE(2_500_000, true),
    PEER_HANDSHAKE(2_500_000, false),
    /** The loop's work for one call of a job. */
    CALL(15_000, true),
    /** To or from a client, a peer or the store. */
    BYTE_MOVED(2, true),
    BYTE_ENCODED(10, true),
    PASS(7_000_000, true),
    BYTE_MERGED(2, true);

    private static final int REAL_JOBS_PER_JOB = 10;

    final long nanos;

    Cost(long realNanos, boolean growsWithJobs) {
        this.nanos = growsWithJobs ? realNanos * REAL_JOBS_PER_JOB : realNanos;
    }
}
