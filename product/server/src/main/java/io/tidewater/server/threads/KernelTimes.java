package io.tidewater.server.threads;

import io.tidewater.core.runtime.ProcessorTime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Linux's account of the machine's processors. Other systems have none, and pass for machines that lose nothing to a host. */
public final class KernelTimes {
    private static final Duration TICK = Duration.ofMillis(10);

    // The columns of a "cpu" line. Those before STEAL are work, but for these two.
    private static final int IDLE = 3;
    private static final int WAITING_FOR_DISK = 4;
    private static final int STEAL = 7;

    private KernelTimes() {}

    public static ProcessorTime read() {
        return read(Path.of("/proc/stat")).withStopped(StopWatcher.shared().stopped());
    }

    static ProcessorTime read(Path file) {
        try (Stream<String> lines = Files.lines(file)) {
            // The first is the sum of the others.
            List<String> cores = lines.takeWhile(line -> line.startsWith("cpu")).toList();
            if (cores.size() < 2) {
                return ProcessorTime.NONE;
            }
            long[] ticks = Stream.of(cores.getFirst().split(" +"))
                    .skip(1)
                    .mapToLong(Long::parseLong)
                    .toArray();
            if (ticks.length <= STEAL) {
                return ProcessorTime.NONE;
            }
            long worked = Arrays.stream(ticks, 0, STEAL).sum() - ticks[IDLE] - ticks[WAITING_FOR_DISK];
            Duration share = TICK.dividedBy(cores.size() - 1);
            return new ProcessorTime(share.multipliedBy(worked), share.multipliedBy(ticks[STEAL]), Duration.ZERO);
        } catch (IOException | UncheckedIOException | NumberFormatException _) {
            return ProcessorTime.NONE;
        }
    }
}
