package io.tidewater.bench.rig;

import io.tidewater.bench.check.Findings;
import io.tidewater.bench.history.FaultEvent;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.history.Sample;
import io.tidewater.bench.plan.Strike;
import io.tidewater.bench.workload.Workload;
import io.tidewater.client.Tidewater;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.store.cloud.CloudStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A cluster that somebody else runs. The bench can neither harm its processes nor measure them. */
public record RemoteRig(
        Workload workload,
        String url,
        @Nullable String token,
        @Nullable Path caFile,
        Function<String, CloudStore> stores)
        implements Rig {
    @Override
    public void start() {
        try (Tidewater client = Tidewater.builder(url)
                .token(token)
                .caFile(caFile)
                .connectTimeout(Duration.ofSeconds(10))
                .build()) {
            client.status();
        }
    }

    @Override
    public void requireRunning() {}

    @Override
    public List<String> urls() {
        return Arrays.stream(url.split(","))
                .filter(one -> !one.isBlank())
                .map(String::strip)
                .toList();
    }

    @Override
    public HttpOptions httpOptions() {
        return HttpOptions.defaults().withToken(token).withCaFile(caFile);
    }

    @Override
    public Map<String, String> shortcuts() {
        return Map.of();
    }

    @Override
    public List<String> loadPrefix() {
        return List.of();
    }

    @Override
    public int loadCores() {
        return Runtime.getRuntime().availableProcessors();
    }

    @Override
    public Saturation watchBlobCores(List<Long> loadPids) {
        return new Saturation(List.of(), 0);
    }

    @Override
    public void startFaults(RunClock clock) {}

    @Override
    public List<FaultEvent> settle(Findings findings) {
        return Strike.all(workload).stream()
                .map(strike -> Faults.event(strike, null, strike.atMicros(), "the bench does not run this cluster"))
                .toList();
    }

    @Override
    public Sample.@Nullable Usage usage(double loadCpuSeconds) {
        return null;
    }

    @Override
    public CloudStore openStore(String bucket) {
        return stores.apply(bucket);
    }

    @Override
    public void close() {}
}
