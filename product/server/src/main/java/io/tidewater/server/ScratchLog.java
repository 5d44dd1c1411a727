package io.tidewater.server;

import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link ScratchCluster}'s takeovers and deaths out of the node's log, where an operator would take them for real ones.
 * The logger has no levels for single threads, so this filters the stream that it writes to. Errors pass, since one stops the node.
 */
final class ScratchLog extends PrintStream {
    private static final ThreadLocal<Boolean> MUTED = ThreadLocal.withInitial(() -> false);

    private ScratchLog(PrintStream log) {
        super(log, true, log.charset());
    }

    /** Call it on a scratch node's loop. */
    static synchronized void muteThisThread() {
        MUTED.set(true);
        if (!(System.err instanceof ScratchLog)) {
            System.setErr(new ScratchLog(System.err));
        }
    }

    @Override
    public void println(@Nullable String line) {
        if (line == null || !MUTED.get() || line.contains(" ERROR ")) {
            super.println(line);
        }
    }
}
