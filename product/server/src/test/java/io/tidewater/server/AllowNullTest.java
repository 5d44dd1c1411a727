package io.tidewater.server;

import static io.tidewater.server.Http.quoted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.client.TableWriter;
import io.tidewater.client.Tidewater;
import io.tidewater.client.Transaction;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Writers that are open while an admin makes a required column optional. */
@ExtendWith(SharedCluster.Resolver.class)
class AllowNullTest {
    private static final String COLUMNS = "id long not null, region string not null";

    private final Http http;

    @AutoClose
    private final Tidewater client;

    AllowNullTest(SharedCluster shared) {
        http = new Http(shared.first.address());
        client = Tidewater.connect(shared.first.address());
    }

    @Test
    void aClientsWriterCarriesOnAndSendsNullsOnceItIsOpenedAgain() {
        String table = "nulls.stream";
        client.createTable(table, Schema.parse(COLUMNS), 2, List.of("region"));
        try (TableWriter old = client.stream(table, "job")) {
            old.append(List.of(Map.of("id", 1, "region", "north")));
            client.checkpoint(table);
            client.allowNull(table, "region");

            old.append(List.of(Map.of("id", 2, "region", "north")));
            assertThatThrownBy(() -> old.append(List.of(Map.of("id", 3))))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_ROWS);
        }
        try (TableWriter again = client.stream(table, "job")) {
            again.append(List.of(Map.of("id", 3)));
        }

        assertThat(idsOf(table, "region is null")).containsExactly(3L);
        client.checkpoint(table);
        assertThat(idsOf(table, "region is null")).containsExactly(3L);
        assertThat(idsOf(table, "region = 'north'")).containsExactly(1L, 2L);
    }

    @Test
    void anEarlierTransactionReplacesRowsByThatColumnAndSparesTheNulls() {
        String table = "nulls.replaced";
        client.createTable(table, COLUMNS);
        try (Transaction old = client.transaction(table, "job")) {
            old.append(List.of(Map.of("id", 1, "region", "north")));
            client.allowNull(table, "region");
            http.append(table, "other", quoted("{'id': 2}\n{'id': 3, 'region': 'north'}"));

            old.commit("done", List.of(), "region != 'south'");
        }

        assertThat(idsOf(table, "id > 0")).containsExactly(1L, 2L);
    }

    @Test
    void aHandleSendsNullsAtOnce() {
        String table = "/v1/tables/nulls.handle";
        client.createTable("nulls.handle", COLUMNS);
        String handle = http.post(table + "/transactions/job/open", "")
                .ok()
                .path("handle")
                .asText();
        String commit = table + "/transactions/job/commit?handle=" + handle;
        assertThat(http.post(commit, quoted("{'id': 1}")).code()).isEqualTo("bad_rows");

        http.send("PATCH", table, quoted("{'allow_null': 'region', 'dry_run': true}"))
                .ok();
        assertThat(http.post(commit, quoted("{'id': 1}")).code()).isEqualTo("bad_rows");
        http.send("PATCH", table, quoted("{'allow_null': 'region'}")).ok();

        http.post(commit, quoted("{'id': 1}")).ok();
        assertThat(http.post(table + "/rows", quoted("{'region': 'north'}")).code())
                .isEqualTo("bad_rows");
        assertThat(idsOf("nulls.handle", "region is null")).containsExactly(1L);
    }

    @Test
    void onlyTheNamedFieldChangesAndOnlyOnce() {
        String table = "nulls.paths";
        client.createTable(table, "m map<string, struct<v int not null> not null> not null");

        client.allowNull(table, "m.v");

        assertThat(client.allowNull(table, "M.value.v").schemas())
                .hasSize(2)
                .last()
                .hasToString("m map<string, struct<v int> not null> not null");
        assertThatThrownBy(() -> client.allowNull(table, "m.key")).hasMessageContaining("key of a map");
        assertThatThrownBy(() -> client.allowNull(table, "m.w")).hasMessageContaining("the columns are v");
    }

    private List<Long> idsOf(String table, String where) {
        return client.scan(table, ScanRequest.all().withWhere(where)).readAll().rows().stream()
                .map(row -> (Long) row.get("id"))
                .sorted()
                .toList();
    }
}
