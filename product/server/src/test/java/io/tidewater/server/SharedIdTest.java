package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.wire.Wire;
import java.io.IOException;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A caller chooses a table's id, so tables of different names can have the same one. */
@ExtendWith(SharedCluster.Resolver.class)
class SharedIdTest {
    private static final String SCHEMA = """
            {'type': 'struct', 'fields': [
              {'id': 1, 'name': 'id', 'required': true, 'type': 'long'},
              {'id': 2, 'name': 'url', 'required': false, 'type': 'string'}]}""";

    private final Http http;

    SharedIdTest(SharedCluster shared) {
        this.http = shared.first;
    }

    @Test
    void aReceiptOpensNoTableButItsOwn() throws IOException {
        String id = http.createTable("owner.secret");
        http.append("owner.secret", "s", 0, 3);
        Receipt receipt = Wire.JSON.readValue(
                http.post("/v1/tables/owner.secret/checkpoint", "").text(), Receipt.class);
        String pin = PinnedName.of(receipt).substring("owner.secret@".length());
        String twin = createAnywhere("stranger.t", id, 1);

        assertThat(http.count("owner.secret@" + pin)).isEqualTo(3);
        assertThat(http.post("/v1/tables/" + twin + "@" + pin + "/scan", "").status())
                .isEqualTo(404);
        assertThat(http.post("/v1/tables/" + twin + "/scan?resume=0." + pin, "{\"format\": \"arrow\"}")
                        .status())
                .isEqualTo(404);
        String path = "/iceberg/v1/namespaces/" + twin.replace(".", "/tables/") + "@" + pin;
        assertThat(http.get(path).status()).isEqualTo(404);
        assertThat(http.send("HEAD", path, "").status()).isEqualTo(404);
    }

    @Test
    void aTableGainsAColumnAfterAnotherWithItsIdWasDropped() {
        String id = http.createTable("kept.clicks", 4);
        drop(createAnywhere("gone.wide", id, 64), id);

        http.send("PATCH", "/v1/tables/kept.clicks", "{\"add_column\": \"n\", \"type\": \"long\"}")
                .ok();

        for (int stream = 0; stream < 8; stream++) {
            http.append("kept.clicks", "s" + stream, "{\"id\": 1, \"n\": 2}");
        }
        assertThat(http.count("kept.clicks")).isEqualTo(8);
    }

    @Test
    void aTableThatIsCreatedWithADroppedOnesIdHasAllItsTablets() {
        String id = UUID.randomUUID().toString();
        drop(createAnywhere("gone.narrow", id, 1), id);

        String table = createAnywhere("again.t", id, 64);

        for (int stream = 0; stream < 8; stream++) {
            http.append(table, "s" + stream, 0, 1);
        }
        assertThat(http.count(table)).isEqualTo(8);
        http.post("/v1/tables/" + table + "/checkpoint", "").ok();
    }

    /** A home whose shard remembers the id's drop refuses it, so this tries further names. */
    private String createAnywhere(String stem, String id, int tablets) {
        JsonNode reply = null;
        for (int n = 0; n < 50; n++) {
            reply = http.calls("""
                    {'op': 'create_table', 'table': '%s', 'table_id': '%s', 'tablets': %d,
                     'partition_by': [], 'schema': %s}""".formatted(stem + n, id, tablets, SCHEMA)).getFirst();
            if (reply.path("result").asText().equals("table")) {
                return stem + n;
            }
        }
        throw new AssertionError(reply);
    }

    private void drop(String table, String id) {
        assertThat(http.calls("{'op': 'drop_table', 'table': '%s', 'table_id': '%s'}".formatted(table, id))
                        .getFirst()
                        .path("result")
                        .asText())
                .isEqualTo("done");
    }
}
