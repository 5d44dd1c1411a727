package io.tidewater.scenarios.stored;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.client.TableWriter;
import io.tidewater.core.control.buckets.ClusterBuckets;
import io.tidewater.core.format.Keys;
import io.tidewater.repair.verify.Findings;
import io.tidewater.repair.verify.Verifier;
import io.tidewater.scenarios.rig.Rig;
import io.tidewater.scenarios.rig.StoreGate;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.RetryingStore;
import io.tidewater.store.cloud.CloudStore;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code verify} finds no fault in what today's nodes write. */
class HealthyBucketsTest {
    private static final Pattern DELETED_KEY = Pattern.compile("<Key>[^/<]*/(.*?)</Key>");

    @TempDir
    Path dir;

    @Test
    void aCrashAfterAnyWriteOrDeletionLeavesASoundBucket() {
        List<StoreGate.Write> writes;
        Findings atTheEnd;
        try (var writer = new SampleWriter(dir)) {
            writer.rig().gate().record();
            writer.write();
            atTheEnd = writer.rig().killAndVerify();
            writes = writer.rig().gate().writes();
        }

        var bucket = new MemoryBucket(Sample.STORE);
        try (var timers = new ThreadScheduler("store", Throwable::printStackTrace)) {
            var store = new RetryingStore(bucket, timers);
            writes.stream()
                    .filter(StoreGate.Write::succeeded)
                    .forEach(write -> replay(write.request(), bucket, key -> {
                        if (bucket.objects().containsKey(Keys.CLUSTER)) {
                            Findings findings = Verifier.verify(store, _ -> {});
                            assertThat(findings.faults()).as("after %s", key).isEmpty();
                            assertThat(findings.strays()).as("after %s", key).isEmpty();
                        }
                    }));
            assertThat(Verifier.verify(store, _ -> {}).baseRows()).isEqualTo(atTheEnd.baseRows());
        }
    }

    @Test
    void stripedBucketsAreSoundTogetherAndRefusedApartOrOutOfOrder() {
        String stripes = "s3://one/lake,s3://two/lake,s3://three/lake";
        var options = Rig.brief(dir).withNodes(1).withNodeSettings(Map.of("store", stripes));
        try (var rig = new Rig(options).start()) {
            for (int i = 0; i < 12; i++) {
                String table = "striped.t" + i;
                rig.client().createTable(table, "id long");
                try (TableWriter writer = rig.client().stream(table, "loader")) {
                    writer.append(List.of(Map.of("id", i))).join();
                    rig.client().checkpoint(table);
                    writer.append(List.of(Map.of("id", i)));
                }
            }

            Findings findings = rig.killAndVerify();

            assertThat(findings.baseRows() + findings.unpublishedRows()).isEqualTo(24);
            assertThat(findings.strays()).isEmpty();
            checkOrder(rig, stripes);
            assertThatThrownBy(() -> checkOrder(rig, "s3://one/lake")).hasMessageContaining("bucket 1 of 3");
            assertThatThrownBy(() -> checkOrder(rig, "s3://one/lake,s3://three/lake,s3://two/lake"))
                    .hasMessageContaining("but is given as s3://one/lake/,s3://three/lake/,s3://two/lake/");
            assertThatThrownBy(() -> checkOrder(rig, "s3://one/lake,s3://two/lake,s3://four/lake"))
                    .hasMessageContaining("but is given as s3://one/lake/,s3://two/lake/,s3://four/lake/");
        }
    }

    private static void checkOrder(Rig rig, String stripes) {
        try (CloudStore store = rig.openStore(stripes)) {
            new ClusterBuckets(store.stripes(), store::beside).open();
        }
    }

    /** A bulk deletion is not atomic, so it is replayed a key at a time. */
    private static void replay(StoreGate.Request write, MemoryBucket bucket, Consumer<String> afterEach) {
        if (write.method().equals("PUT")) {
            String key = write.path()
                    .substring(("/tidewater" + URI.create(Sample.STORE).getPath() + "/").length());
            bucket.put(key, write.body());
            afterEach.accept(key);
            return;
        }
        List<String> keys = DELETED_KEY
                .matcher(new String(write.body(), UTF_8))
                .results()
                .map(match -> match.group(1))
                .toList();
        assertThat(keys).as("keys in %s %s", write.method(), write.path()).isNotEmpty();
        for (String key : keys.reversed()) {
            bucket.delete(List.of(key));
            afterEach.accept("deleting " + key);
        }
    }
}
