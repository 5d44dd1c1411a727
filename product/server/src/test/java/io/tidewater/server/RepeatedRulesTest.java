package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.table.TableName;
import io.tidewater.client.Tidewater;
import io.tidewater.client.table.Namespaces;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Changes of a table's or a namespace's rules that arrive after the rules have changed. */
@ExtendWith(SharedCluster.Resolver.class)
class RepeatedRulesTest {
    private static final String ONE_DAY = "{'column': 'at', 'keep_millis': 86400000}";
    private static int namespaces;

    private final Http http;
    private final String namespace = "ruled" + namespaces++;
    private final String table = namespace + ".clicks";
    private final String tableId;

    RepeatedRulesTest(SharedCluster shared) {
        http = shared.first;
        tableId = create(table);
    }

    @Test
    void aLateCopyOfARetentionIsToldThatItsOutcomeIsUnknown() {
        String set = change(0, "'set_retention', 'retention': " + ONE_DAY);
        assertThat(outcomeOf(set)).isEqualTo("table");
        assertThat(outcomeOf(set)).isEqualTo("table");
        assertThat(outcomeOf(change(1, "'set_retention'"))).isEqualTo("table");

        assertThat(outcomeOf(set)).isEqualTo("commit_forgotten");
        assertThat(rules().has("retention")).isFalse();
    }

    @Test
    void aChangeOfOneRuleDoesNotStopThatOfAnother() {
        assertThat(outcomeOf(change(0, "'allow_replace', 'allowed': true"))).isEqualTo("table");
        assertThat(outcomeOf(change(0, "'sort_by', 'terms': ['id']"))).isEqualTo("table");
        assertThat(outcomeOf(change(0, "'partition_by', 'terms': ['day(at)']"))).isEqualTo("table");
        assertThat(outcomeOf(change(0, "'set_retention', 'retention': " + ONE_DAY)))
                .isEqualTo("table");

        assertThat(rules().path("revision").asInt()).isEqualTo(4);
    }

    @Test
    void settingTheValueThatARuleHasStopsEarlierChangesOfThatRuleAlone() {
        String keep = change(0, "'set_retention'");
        assertThat(outcomeOf(keep)).isEqualTo("table");
        assertThat(outcomeOf(keep)).isEqualTo("table");
        assertThat(rules().path("revision").asInt()).isOne();

        assertThat(outcomeOf(change(0, "'set_retention', 'retention': " + ONE_DAY)))
                .isEqualTo("commit_forgotten");
        assertThat(outcomeOf(change(0, "'allow_replace', 'allowed': true"))).isEqualTo("table");
    }

    @Test
    void soItDoesForANamespace() {
        assertThat(outcomeOf(toNamespace("set_default_retention", 0, "'retention': null")))
                .isEqualTo("namespace");

        assertThat(outcomeOf(toNamespace("set_default_retention", 0, "'retention': " + ONE_DAY)))
                .isEqualTo("commit_forgotten");
        assertThat(outcomeOf(toNamespace("limit_namespace", 0, "'limit': {'rows_per_second': 1000}")))
                .isEqualTo("namespace");
    }

    @Test
    void aPlainRequestThatNamesItsRevisionCannotFollowItsCorrection() {
        String path = "/v1/tables/" + table;
        String usual = "/v1/namespaces/" + namespace + "/retention";
        http.send("PATCH", path, Http.quoted("{'clear_retention': true}")).ok();
        http.send("DELETE", usual, "").ok();

        String mistake = Http.quoted("{'set_retention': " + ONE_DAY + "}");
        assertThat(http.send("PATCH", path + "?revision=0", mistake).code()).isEqualTo("commit_forgotten");
        assertThat(http.send("PUT", usual + "?revision=0", Http.quoted(ONE_DAY)).code())
                .isEqualTo("commit_forgotten");
        http.send("PATCH", path + "?revision=1", mistake).ok();
        http.send("PUT", usual + "?revision=1", Http.quoted(ONE_DAY)).ok();
    }

    @Test
    void aLateCopyDoesNotBringANamespacesDefaultBack() {
        String set = toNamespace("set_default_retention", 0, "'retention': " + ONE_DAY);
        assertThat(outcomeOf(set)).isEqualTo("namespace");
        assertThat(outcomeOf(toNamespace("set_default_retention", 1, "'retention': null")))
                .isEqualTo("namespace");

        assertThat(outcomeOf(set)).isEqualTo("commit_forgotten");
        assertThat(http.get("/v1/namespaces/" + namespace).ok().has("retention"))
                .isFalse();
    }

    @Test
    void aNamespacesTwoRulesMayChangeAtOnce() {
        var replies = http.calls(
                toNamespace("set_default_retention", 0, "'retention': " + ONE_DAY),
                toNamespace("limit_namespace", 0, "'limit': {'rows_per_second': 1000}"));

        assertThat(replies).extracting(reply -> reply.path("result").asText()).containsOnly("namespace");
        assertThat(http.get("/v1/namespaces/" + namespace).ok().path("revision").asInt())
                .isEqualTo(2);
    }

    @Test
    void aDefaultIsNotAppliedToATableThatGotARetentionAfterThePlan() {
        create(namespace + ".views");
        http.send("PUT", "/v1/namespaces/" + namespace + "/retention", Http.quoted(ONE_DAY))
                .ok();
        try (var client = Tidewater.connect(http.address())) {
            Namespaces admin = client.async().namespaces();
            Namespaces.RetentionPlan plan =
                    admin.planRetention(namespace, false).join();
            outcomeOf(change(0, "'set_retention', 'retention': {'column': 'at', 'keep_millis': 999000000}"));

            assertThat(admin.apply(plan).join()).containsExactly(new TableName(namespace, "views"));
        }
        assertThat(rules().at("/retention/keep_millis").asLong()).isEqualTo(999_000_000);
    }

    @Test
    void aDefaultFindsItsColumnInAnyLetterCase() {
        String path = "/v1/namespaces/" + namespace;
        http.send("PUT", path + "/retention", Http.quoted(ONE_DAY.replace("'at'", "'AT'")))
                .ok();
        create(namespace + ".views");

        assertThat(http.get("/v1/tables/" + namespace + ".views").text()).contains("86400000");
        assertThat(http.post(path + "/apply-retention", "{}").text()).contains(table);
    }

    private String create(String name) {
        String body = Http.quoted("{'table': '" + name + "', 'columns': 'id long, at timestamptz'}");
        return http.post("/v1/tables", body).ok().at("/definition/id").asText();
    }

    private JsonNode rules() {
        return http.get("/v1/tables/" + table).ok().at("/definition/rules");
    }

    private String change(int fromRevision, String kind) {
        return "{'op': 'change_table', 'table': '%s', 'table_id': '%s', 'from_schema_id': 0, 'from_revision': %d, 'change': {'kind': %s}}"
                .formatted(table, tableId, fromRevision, kind);
    }

    private String toNamespace(String op, int fromRevision, String rule) {
        return "{'op': '%s', 'namespace': '%s', 'from_revision': %d, %s}".formatted(op, namespace, fromRevision, rule);
    }

    private String outcomeOf(String call) {
        JsonNode reply = http.calls(call).getFirst();
        return reply.path(reply.has("code") ? "code" : "result").asText();
    }
}
