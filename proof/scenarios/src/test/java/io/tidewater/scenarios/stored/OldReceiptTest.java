package io.tidewater.scenarios.stored;

import static io.tidewater.api.time.Futures.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.TableWriter;
import io.tidewater.client.Tidewater;
import io.tidewater.lake.object.CheckedKeys;
import io.tidewater.repair.loss.StoredCluster;
import io.tidewater.scenarios.rig.Rig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A receipt of format 1 names a file that lies in no table's folder. */
class OldReceiptTest {
    @Test
    void opensItsOwnTableAndNoOtherWithThatId(@TempDir Path dir) throws IOException, InterruptedException {
        var options =
                Rig.brief(dir).withNodes(1).withNodeSettings(Map.of("store", Sample.STORE, "merge-age", "10000d"));
        try (var rig = new Rig(options)) {
            rig.cluster().startStore();
            FixtureTest.upload(FixtureTest.FIXTURES.resolve("format-1"), rig.store());
            Reply.Table old = new StoredCluster(rig.store())
                    .tables().stream()
                            .filter(table ->
                                    table.definition().name().toString().equals(Sample.COMPACTED))
                            .findAny()
                            .orElseThrow();
            rig.cluster().startNodes();
            Tidewater client = rig.client();
            String pinned = PinnedName.of(old.receipt());
            assertThat(load(rig, pinned)).isEqualTo(200);

            try (TableWriter writer = client.stream(Sample.COMPACTED, "later")) {
                writer.append(List.of(Map.of("id", -1))).join();
            }
            client.checkpoint(Sample.COMPACTED);
            TableDefinition table = old.definition();
            var twin = TableName.parse("stranger.twin");
            client.await(client.async()
                    .router()
                    .call(new Call.CreateTable(twin, table.id(), table.schemas().getFirst(), 1, List.of())));

            assertThat(load(rig, pinned)).isEqualTo(200);
            assertThat(load(rig, twin + pinned.substring(Sample.COMPACTED.length())))
                    .isEqualTo(404);
        }
    }

    @Test
    void opensAnEmptyTableWhoseOptionalStructWasListedWithARequiredField(@TempDir Path dir)
            throws IOException, InterruptedException {
        try (var rig = new Rig(Rig.brief(dir).withNodes(1))) {
            rig.cluster().startStore();
            rig.cluster().startNodes();
            rig.client().createTable("old.empty", "s struct<n int not null>");
            byte[] current = await(
                            rig.store().find(PinnedName.metadataKey(rig.client().checkpoint("old.empty"))))
                    .orElseThrow();
            String optional = "\"name\":\"n\",\"required\":false";
            String json = new String(current, UTF_8);
            assertThat(json).contains(optional);
            String required = json.replace(optional, optional.replace("false", "true"));

            assertThat(load(rig, storeAsFormat1(rig, required))).isEqualTo(200);
            assertThat(load(rig, storeAsFormat1(rig, required.replace("\"n\"", "\"secret\""))))
                    .isEqualTo(404);
        }
    }

    /** Gives the version's pinned name. */
    private static String storeAsFormat1(Rig rig, String json) {
        var file = CheckedKeys.name("objects/000/0/000000000000-v", ".metadata.json", json.getBytes(UTF_8));
        await(rig.store().upload(file.key(), file.bytes()));
        return "old.empty@"
                + file.key().replaceAll("^objects/|\\.metadata\\.json$", "").replace('/', '~');
    }

    private static int load(Rig rig, String name) throws IOException, InterruptedException {
        var table = URI.create(rig.urls() + "/iceberg/v1/namespaces/" + name.replace(".", "/tables/"));
        try (var http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return http.send(HttpRequest.newBuilder(table).build(), HttpResponse.BodyHandlers.discarding())
                    .statusCode();
        }
    }
}
