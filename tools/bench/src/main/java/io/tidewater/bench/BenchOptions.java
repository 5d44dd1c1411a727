package io.tidewater.bench;

import io.tidewater.bench.load.Part;
import io.tidewater.bench.workload.WorkloadFile;
import io.tidewater.store.cloud.CloudStore;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What to run, and against what. Start from {@link #builder}.
 *
 * @param seed replaces the workload's
 * @param rehearsed whether the load warms its own code first, without which its waits are no measure of the cluster
 * @param url an existing cluster's nodes, separated by commas; absent to start a cluster
 * @param stores opens an existing cluster's {@code s3://BUCKET}, to read receipts
 * @param port the first of 100 for the bench's own cluster; 0 picks free ones
 * @param nodeCores confines each node of the bench's own cluster; 0 for no limit
 * @param nodeSettings for the bench's own cluster, by the names of the {@code node} command's flags
 * @param nodeBuild another build, whose nodes the bench runs in place of its own
 * @param keep a new directory to run in and leave behind; with {@code url}, the tables are left too
 * @param share this machine's, when the load comes from several
 * @param checked the tables that this machine checks, when several share that work
 * @param clockSkew the most by which those machines' clocks differ
 */
public record BenchOptions(
        Path workload,
        @Nullable Long seed,
        Deployment deployment,
        boolean rehearsed,
        @Nullable Path report,
        @Nullable String url,
        @Nullable String token,
        @Nullable Path caFile,
        Function<String, CloudStore> stores,
        int port,
        int nodeCores,
        Map<String, String> nodeSettings,
        List<String> nodeJvmFlags,
        @Nullable Path nodeBuild,
        @Nullable Path keep,
        @Nullable Share share,
        Part checked,
        Duration clockSkew,
        @Nullable Duration backupAt) {

    public static final int DEFAULT_NODE_CORES = 4;

    /** Well above what NTP leaves inside a data centre, and below the time that an acknowledgement takes. */
    public static final Duration DEFAULT_CLOCK_SKEW = Duration.ofMillis(50);

    /** One machine's part of the load. Time 0 is {@code start} on every machine. */
    public record Share(Part part, Instant start, Path file) {}

    WorkloadFile readWorkload() {
        return deployment.applyTo(WorkloadFile.read(workload, seed));
    }

    public static Builder builder(Path workload) {
        return new Builder(workload);
    }

    /** Each setter that accepts null takes it to mean "not given". */
    public static final class Builder {
        private final Path workload;
        private @Nullable Long seed;
        private Deployment deployment = Deployment.PLAIN;
        private boolean rehearsed;
        private @Nullable Path nodeBuild;
        private @Nullable Path report;
        private @Nullable String url;
        private @Nullable String token;
        private @Nullable Path caFile;
        private Function<String, CloudStore> stores = bucket -> CloudStore.open(bucket, null);
        private int port;
        private int nodeCores = DEFAULT_NODE_CORES;
        private Map<String, String> nodeSettings = Map.of();
        private List<String> nodeJvmFlags = List.of();
        private @Nullable Path keep;
        private @Nullable Share share;
        private Part checked = Part.WHOLE;
        private @Nullable Duration backupAt;
        private Duration clockSkew = DEFAULT_CLOCK_SKEW;

        private Builder(Path workload) {
            this.workload = workload;
        }

        public Builder seed(@Nullable Long seed) {
            this.seed = seed;
            return this;
        }

        public Builder deployment(Deployment deployment) {
            this.deployment = deployment;
            return this;
        }

        public Builder rehearsed(boolean rehearsed) {
            this.rehearsed = rehearsed;
            return this;
        }

        public Builder nodeBuild(@Nullable Path nodeBuild) {
            this.nodeBuild = nodeBuild;
            return this;
        }

        public Builder report(@Nullable Path report) {
            this.report = report;
            return this;
        }

        public Builder url(@Nullable String url) {
            this.url = url;
            return this;
        }

        public Builder token(@Nullable String token) {
            this.token = token;
            return this;
        }

        public Builder caFile(@Nullable Path caFile) {
            this.caFile = caFile;
            return this;
        }

        public Builder stores(Function<String, CloudStore> stores) {
            this.stores = stores;
            return this;
        }

        public Builder port(int port) {
            this.port = port;
            return this;
        }

        public Builder nodeCores(int nodeCores) {
            this.nodeCores = nodeCores;
            return this;
        }

        public Builder nodeSettings(Map<String, String> nodeSettings) {
            this.nodeSettings = Map.copyOf(nodeSettings);
            return this;
        }

        public Builder nodeJvmFlags(List<String> nodeJvmFlags) {
            this.nodeJvmFlags = List.copyOf(nodeJvmFlags);
            return this;
        }

        public Builder keep(@Nullable Path keep) {
            this.keep = keep;
            return this;
        }

        public Builder clockSkew(Duration clockSkew) {
            this.clockSkew = clockSkew;
            return this;
        }

        public Builder part(Part part, Instant start, Path file) {
            this.share = new Share(part, start, file);
            return this;
        }

        public Builder checked(Part checked) {
            this.checked = checked;
            return this;
        }

        /** Backs the bench's own cluster up from this time of the run, and checks the restore too. */
        public Builder backupAt(@Nullable Duration backupAt) {
            this.backupAt = backupAt;
            return this;
        }

        public BenchOptions build() {
            return new BenchOptions(
                    workload,
                    seed,
                    deployment,
                    rehearsed,
                    report,
                    url,
                    token,
                    caFile,
                    stores,
                    port,
                    nodeCores,
                    nodeSettings,
                    nodeJvmFlags,
                    nodeBuild,
                    keep,
                    share,
                    checked,
                    clockSkew,
                    backupAt);
        }
    }
}
