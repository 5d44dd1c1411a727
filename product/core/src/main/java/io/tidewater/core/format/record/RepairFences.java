package io.tidewater.core.format.record;

/** The claims by which {@code accept-loss} keeps every node from a shard until its repair is complete. */
public final class RepairFences {
    public static final LogRecord.Claim AFTER_A_LOSS = new LogRecord.Claim("accept-loss", "loss");

    /** Only in format 2. */
    private static final LogRecord.Claim AFTER_A_RESTORE = new LogRecord.Claim("accept-loss", "restore");

    private RepairFences() {}

    public static boolean isFence(LogObject object) {
        return object.records().contains(AFTER_A_LOSS) || object.records().contains(AFTER_A_RESTORE);
    }
}
