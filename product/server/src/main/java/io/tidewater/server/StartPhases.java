package io.tidewater.server;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** Times the steps of a node's start for its log, so that an operator can see why a restart was slow. Not thread-safe. */
final class StartPhases {
    private final List<String> phases = new ArrayList<>();
    private long uptimeMillis;

    StartPhases() {
        ended("the JVM");
    }

    void ended(String phase) {
        long now = ManagementFactory.getRuntimeMXBean().getUptime();
        phases.add(phase + " " + (now - uptimeMillis));
        uptimeMillis = now;
    }

    String describe() {
        return "after " + uptimeMillis + " ms: " + String.join(", ", phases);
    }
}
