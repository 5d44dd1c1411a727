package io.tidewater.scenarios.rig;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.blob.BlobAdmin;
import io.tidewater.blob.Profile;
import io.tidewater.client.Tidewater;
import io.tidewater.cluster.ClusterOptions;
import io.tidewater.cluster.LocalCluster;
import io.tidewater.cluster.Member;
import io.tidewater.core.format.ShardStriping;
import io.tidewater.repair.verify.Findings;
import io.tidewater.repair.verify.Verifier;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import io.tidewater.store.StripedBucket;
import io.tidewater.store.cloud.CloudStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/**
 * A local cluster of processes, with a client, a view of its store, and on request a gate in front of that. The store is
 * the blob service, or the MinIO that scripts/test names.
 */
public final class Rig implements AutoCloseable {
    private static final String MINIO_URL = System.getenv("TEST_MINIO_URL");

    private final LocalCluster cluster;
    private final Tidewater client;
    private final CloudStore s3;
    private final ThreadScheduler timers = new ThreadScheduler("store", Throwable::printStackTrace);
    private StoreGate gate;

    /** Starts nothing yet. */
    public Rig(ClusterOptions options) {
        cluster = new LocalCluster(options);
        client = Tidewater.builder(urls()).abandonWritersAtEnd().build();
        String store = MINIO_URL == null
                ? options.nodeSettings().getOrDefault("store", LocalCluster.STORE)
                : "s3://lake/" + UUID.randomUUID();
        s3 = openStore(store);
        if (MINIO_URL != null) {
            // Nodes sign with their names, which MinIO does not know and the gate leaves out.
            gated().cluster.nodes().forEach(node -> node.set("store", store));
        }
    }

    /** For nodes that will be gone before compiling their code well could repay its cost. */
    public static ClusterOptions brief(Path dir) {
        return ClusterOptions.in(dir).withNodeJvmFlags(List.of("-XX:TieredStopAtLevel=1"));
    }

    public Rig gated() {
        if (gate == null) {
            gate = new StoreGate(endpoint());
            cluster.nodes().forEach(node -> node.set("endpoint", gate.url()));
        }
        return this;
    }

    public Rig start() {
        cluster.start();
        return this;
    }

    public LocalCluster cluster() {
        return cluster;
    }

    public StoreGate gate() {
        return Objects.requireNonNull(gate, "this rig is not gated");
    }

    public Tidewater client() {
        return client;
    }

    public String urls() {
        return String.join(",", cluster.urls());
    }

    public CloudStore openStore(String url) {
        return CloudStore.open(url, endpoint(), "acceptance", "not-a-secret");
    }

    private String endpoint() {
        return MINIO_URL == null ? cluster.blob().url() : MINIO_URL;
    }

    /** The cluster's store, past the gate. */
    public ObjectStore store() {
        return new RetryingStore(new StripedBucket(s3.stripes(), ShardStriping.INSTANCE, s3::beside), timers);
    }

    /** The sum of {@code tidewater_NAME_total} over the nodes, which must all be up. */
    public long counter(String name) {
        return cluster.nodes().stream().mapToLong(node -> counter(node, name)).sum();
    }

    public static long counter(Member node, String name) {
        try {
            return get(node, "/metrics")
                    .lines()
                    .filter(line -> line.startsWith("tidewater_" + name + "_total "))
                    .map(line -> (long) Double.parseDouble(line.substring(line.indexOf(' '))))
                    .findFirst()
                    .orElseThrow();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static boolean isReady(Member node) {
        try {
            get(node, "/readyz");
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static String get(Member node, String path) throws IOException {
        try (InputStream page = URI.create(node.url() + path).toURL().openStream()) {
            return new String(page.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    /** Kills every node, and requires that what they leave is sound. */
    public Findings killAndVerify() {
        cluster.nodes().forEach(Member::kill);
        new BlobAdmin(URI.create(cluster.blob().url()), null).setProfile(Profile.NONE);
        Findings findings = Verifier.verify(store(), _ -> {});
        while (findings.changed()) {
            // A write that was on its way has landed.
            findings = Verifier.verify(store(), _ -> {});
        }
        assertThat(findings.faults()).isEmpty();
        return findings;
    }

    @Override
    public void close() {
        client.close();
        cluster.nodes().forEach(Member::kill);
        if (gate != null) {
            gate.close();
        }
        s3.close();
        timers.close();
        cluster.close();
    }
}
