package io.tidewater.cli.terminal;

import io.tidewater.api.text.Words;
import java.time.Duration;

/** Shows a person how many rows are done, a few times a second. */
public final class ProgressBar {
    private static final int WIDTH = 30;
    private static final long BETWEEN_DRAWS_NANOS = Duration.ofMillis(100).toNanos();

    private final Terminal terminal;
    private final String label;
    private final long total;
    private long nextDraw = System.nanoTime() + BETWEEN_DRAWS_NANOS;

    /** A total of 0 stands for an unknown one. */
    public ProgressBar(Terminal terminal, String label, long total) {
        this.terminal = terminal;
        this.label = label;
        this.total = total;
    }

    public synchronized void show(long done) {
        long now = System.nanoTime();
        if (now - nextDraw < 0) {
            return;
        }
        nextDraw = now + BETWEEN_DRAWS_NANOS;
        if (total == 0) {
            terminal.progress(label + " " + Words.counted(done, "row"));
        } else {
            int filled = Math.clamp(WIDTH * done / total, 0, WIDTH);
            terminal.progress("%s [%s%s] %s of %s"
                    .formatted(
                            label,
                            "#".repeat(filled),
                            ".".repeat(WIDTH - filled),
                            Units.number(done),
                            Words.counted(total, "row")));
        }
    }
}
