package io.tidewater.bench.rig;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.NodeStatus.PoolStatus;
import io.tidewater.api.cluster.NodeStatus.ShardStatus;
import io.tidewater.api.wire.Reply;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.history.Sample;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Samples the system once a second. */
public record Monitor(Rig rig, Probe probe, List<Long> loadPids) {
    /** Samples every whole second from time 0, for as long as {@code running}. */
    public List<Sample> watch(RunClock clock, BooleanSupplier running, Consumer<Sample> listener)
            throws InterruptedException {
        var samples = new ArrayList<Sample>();
        var load = new ProcessMeter();
        try (var loadFull = new Saturation(loadPids, rig.loadCores());
                var blobFull = rig.watchBlobCores(loadPids)) {
            for (int second = 0; running.getAsBoolean(); second = (int) (clock.micros() / 1_000_000) + 1) {
                clock.sleepUntil(second * 1_000_000L);
                loadPids.forEach(load::read);
                var strain = new Sample.Strain(loadFull.fullMillis(), blobFull.fullMillis());
                Sample.Usage usage = rig.usage(load.cpuSeconds());
                samples.add(new Sample(
                        second,
                        usage,
                        probe.status(rig.urls()).map(Monitor::backlog).orElse(null),
                        strain));
                listener.accept(samples.getLast());
            }
        }
        return samples;
    }

    private static Sample.Backlog backlog(Reply.Status status) {
        List<ShardStatus> shards =
                status.nodes().stream().flatMap(node -> node.shards().stream()).toList();
        List<PoolStatus> pools = status.nodes().stream().map(NodeStatus::pool).toList();
        return new Sample.Backlog(
                shards.stream().mapToLong(ShardStatus::unmergedBytes).sum(),
                shards.stream()
                                .mapToLong(ShardStatus::oldestUnmergedMillis)
                                .max()
                                .orElse(0)
                        / 1e3,
                pools.stream()
                        .mapToInt(pool -> pool.triggered() + pool.background())
                        .sum(),
                pools.stream().mapToInt(PoolStatus::running).sum(),
                pools.stream().mapToInt(PoolStatus::committing).sum());
    }
}
