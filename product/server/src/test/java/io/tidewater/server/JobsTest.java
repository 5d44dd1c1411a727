package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.job.JobState;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.FileSource;
import io.tidewater.client.Tidewater;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Jobs with several outputs on real nodes, from Java and over HTTP. */
@ExtendWith(SharedCluster.Resolver.class)
class JobsTest {
    private final SharedCluster shared;

    @AutoClose
    private final Tidewater tidewater;

    JobsTest(SharedCluster shared) {
        this.shared = shared;
        this.tidewater = Tidewater.connect(shared.first.address());
    }

    @Test
    void onlyARunThatCommitsMovesTheInputsOn() {
        List.of("air.flights", "air.detail", "air.summary").forEach(table -> tidewater.createTable(table, "id long"));
        for (int run = 0; run < 3; run++) {
            try (var flights = tidewater.stream("air.flights", "feed")) {
                flights.append(List.of(Map.of("id", run)));
            }
            try (var job = tidewater.job("enrich", List.of("air.flights"))) {
                RowBatch rows = job.newRows("air.flights").readAll();
                job.append("air.detail", rows);
                job.append("air.summary", List.of(Map.of("id", rows.rowCount())));
                if (run == 1) {
                    assertThatThrownBy(job::close).hasMessageContaining("not committed");
                } else {
                    job.commit();
                }
            }
        }

        assertThat(ids("air.detail")).containsExactlyInAnyOrder(0L, 1L, 2L);
        assertThat(ids("air.summary")).containsExactlyInAnyOrder(1L, 2L);
        assertThat(tidewater.listJobs("air")).extracting(JobState::commits).containsExactly(2L);
    }

    @Test
    void aRunWhoseScanHasFailedCannotCommit() {
        tidewater.createTable("torn.in", "id long");
        try (var feed = tidewater.stream("torn.in", "feed")) {
            // Too many to come in one piece with the schema.
            feed.append(new Random(1)
                    .longs(100_000)
                    .mapToObj(id -> Map.of("id", id))
                    .toList());
        }
        try (var client = Tidewater.builder(shared.first.address())
                        .files(FileSource.OFF)
                        .build();
                var job = client.job("copy", List.of("torn.in"))) {
            var rows = job.newRows("torn.in");
            Thread.currentThread().interrupt();
            assertThatThrownBy(rows::readAll).isInstanceOf(RuntimeException.class);
            assertThat(Thread.interrupted()).isTrue();
            assertThatThrownBy(job::commit).hasMessageContaining("reading torn.in has failed");
        }
    }

    @Test
    void aRunCannotCommitPastRowsThatItHasNotRead() {
        tidewater.createTable("unread.in", "id long");
        try (var feed = tidewater.stream("unread.in", "feed")) {
            feed.append(List.of(Map.of("id", 1)));
        }
        try (var job = tidewater.job("copy", List.of("unread.in"))) {
            job.newRows("unread.in").close();
            assertThatThrownBy(job::commit).hasMessageContaining("has not read all the new rows of unread.in");
        }
        for (long rows : List.of(1L, 0L)) {
            try (var job = tidewater.job("copy", List.of("unread.in"))) {
                assertThat(job.newRows("unread.in").count()).isEqualTo(rows);
                if (rows > 0) {
                    job.markRead("unread.in");
                }
                job.commit();
            }
        }
    }

    @Test
    void anInputStaysMarkedAsReadWhenItsRowsAreCountedAfterwards() {
        tidewater.createTable("marked.in", "id long");
        try (var feed = tidewater.stream("marked.in", "feed")) {
            feed.append(List.of(Map.of("id", 1)));
        }
        for (long rows : List.of(1L, 0L)) {
            try (var job = tidewater.job("count", List.of("marked.in"))) {
                job.markRead("marked.in");
                assertThat(job.newRows("marked.in").count()).isEqualTo(rows);
                job.commit();
            }
        }
    }

    @Test
    void aScanBetweenTwoCommitsDoesNotPassForWhatTheSecondHasRead() {
        tidewater.createTable("reread.t", "id long");
        try (var out = tidewater.transaction("reread.t", "days")) {
            for (int round = 0; round < 2; round++) {
                tidewater.scan("reread.t").readAll();
                out.append(List.of(Map.of("id", 1)));
                out.commit(null, List.of(), "id = 1");
            }
            try (var late = tidewater.stream("reread.t", "late")) {
                late.append(List.of(Map.of("id", 2)));
            }
            tidewater.scan("reread.t").readAll();
            assertThatThrownBy(() -> out.commit(null, List.of(), "id = 2")).hasMessageContaining("fourth argument");
        }
        assertThat(ids("reread.t")).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void overHttpACommitMayBeRepeatedThroughAnyNodeButNotChanged() {
        Http http = shared.first;
        List.of("curljob.in", "curljob.a", "curljob.b").forEach(http::createTable);
        http.append("curljob.in", "s", 0, 2);
        Supplier<JsonNode> open = () -> http.post("/v1/jobs/copy/open", "{\"inputs\": [\"curljob.in\"]}")
                .ok();
        Function<String, String> stage = table -> http.post("/v1/tables/" + table + "/parts", Http.rows(0, 2))
                .ok()
                .path("part")
                .asText();
        JsonNode first = open.get();
        String handle = first.path("handle").asText();
        String a = stage.apply("curljob.a");
        String b = stage.apply("curljob.b");

        assertThat(commit(http, handle, a, a).code()).isEqualTo("no_such_part");
        assertThat(commit(http, handle, stage.apply("curljob.a"), b).code()).isEqualTo("commit_conflict");
        assertThat(commit(http, handle.substring(0, handle.length() - 4), a, b).code())
                .isEqualTo("bad_request");
        assertThat(http.count("curljob.a")).isZero();
        commit(http, handle, a, b).ok();
        assertThat(open.get().at("/inputs/curljob.in/since")).isEqualTo(first.at("/inputs/curljob.in/position"));
        commit(shared.second, handle, a, b).ok();
        assertThat(commit(http, handle, a, "empty").code()).isEqualTo("commit_conflict");

        assertThat(List.of(http.count("curljob.a"), http.count("curljob.b"))).containsOnly(2L);
        assertThat(http.get("/v1/jobs?namespace=curljob")
                        .ok()
                        .at("/jobs/0/outputs/1/rows")
                        .asLong())
                .isEqualTo(2);
        http.send("DELETE", "/v1/jobs/curljob.copy/tables/curljob.in", "").ok();
        assertThat(open.get().at("/inputs/curljob.in/since").asText()).isEqualTo("start");
        http.send("DELETE", "/v1/jobs/curljob.copy", "").ok();
        assertThat(http.get("/v1/jobs/curljob.copy").code()).isEqualTo("no_such_job");
    }

    private static Http.Response commit(Http http, String handle, String a, String b) {
        return http.post(
                "/v1/jobs/copy/commit",
                "{\"handle\": \"%s\", \"outputs\": {\"curljob.a\": [\"%s\"], \"curljob.b\": [\"%s\"]}}"
                        .formatted(handle, a, b));
    }

    private List<Object> ids(String table) {
        return tidewater.scan(table).readAll().rows().stream()
                .<Object>map(row -> row.get("id"))
                .toList();
    }
}
