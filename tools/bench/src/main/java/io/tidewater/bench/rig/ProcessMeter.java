package io.tidewater.bench.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/** The CPU time and memory of the processes that fill one role, such as a node through its restarts. */
public final class ProcessMeter {
    private final Map<Long, Duration> cpuByPid = new HashMap<>();

    /** A process that has gone keeps the time that it had when it was last seen. */
    public void read(long pid) {
        ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .ifPresent(cpu -> cpuByPid.put(pid, cpu));
    }

    public double cpuSeconds() {
        return cpuByPid.values().stream().mapToLong(Duration::toMillis).sum() / 1e3;
    }

    static long residentMb(OptionalLong pid) {
        return statusMb(pid, "VmRSS:");
    }

    static long peakResidentMb(OptionalLong pid) {
        return statusMb(pid, "VmHWM:");
    }

    /** 0 for a process that is down, and on systems without {@code /proc}. */
    private static long statusMb(OptionalLong pid, String key) {
        if (pid.isEmpty()) {
            return 0;
        }
        try {
            return Files.readAllLines(Path.of("/proc/" + pid.getAsLong() + "/status")).stream()
                    .filter(line -> line.startsWith(key))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024)
                    .sum();
        } catch (IOException _) {
            return 0;
        }
    }
}
