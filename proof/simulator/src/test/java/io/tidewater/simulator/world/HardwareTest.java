package io.tidewater.simulator.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class HardwareTest {
    private final World world = new World(1, null);
    private final Map<String, Double> ended = new HashMap<>();

    @Test
    void aThreadUsesOneCoreAndItsTasksQueue() {
        Host host = host(2, 0.5);
        workForASecond("first", host);
        workForASecond("second", host);
        workForASecond("beside them", host.newThread());

        assertEnds(Map.of("first", 2.0, "second", 4.0, "beside them", 2.0));
    }

    @Test
    void aLowerPriorityGetsItsShareOfABusyCore() {
        Host host = host(1, 1);
        workForASecond("pass", host.pool(1, Priority.BELOW_APPENDS, () -> Duration.ZERO));
        workForASecond("loop", host);

        assertEnds(Map.of("loop", 1.33, "pass", 2.0));
    }

    @Test
    void workStandsStillInAPauseAndItsEffectsDieWithTheProcess() {
        Host paused = host(1, 1);
        Host killed = host(1, 1);
        workForASecond("paused", paused);
        workForASecond("killed", killed);
        world.after(Duration.ofMillis(500), paused::pause);
        world.after(Duration.ofMillis(500), killed::kill);
        world.after(Duration.ofMillis(2500), paused::wake);

        assertEnds(Map.of("paused", 3.0));
    }

    @Test
    void transfersShareTheNarrowerWireAndOneThatIsGivenUpLeavesIt() {
        Wire wide = new Wire.Pair(world, Wire.UNLIMITED).out();
        Wire narrow = new Wire.Pair(world, 1_000_000).in();
        wide.carry(narrow, 1_000_000, () -> true, () -> end("small"));
        wide.carry(narrow, 2_000_000, () -> true, () -> end("large"));
        wide.carry(narrow, 9_000_000, () -> !ended.containsKey("small"), () -> end("given up"));

        assertEnds(Map.of("small", 3.0, "large", 4.0));
    }

    private Host host(int cores, double speed) {
        return new Host(world, "node", new Hardware(cores, speed, Wire.UNLIMITED, 1));
    }

    private void workForASecond(String name, Executor thread) {
        thread.execute(() -> {
            world.spend(Cost.BYTE_MOVED, 1_000_000_000 / Cost.BYTE_MOVED.nanos);
            world.after(Duration.ZERO, () -> end(name));
        });
    }

    private void end(String name) {
        ended.put(name, world.nowNanos() / 1e9);
    }

    private void assertEnds(Map<String, Double> seconds) {
        world.runFor(Duration.ofMinutes(1));
        assertThat(ended).containsOnlyKeys(seconds.keySet());
        seconds.forEach((name, second) -> assertThat(ended.get(name)).as(name).isCloseTo(second, within(0.01)));
    }
}
