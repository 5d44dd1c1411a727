package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every way of writing uses one place twice, for the same rows and for others, with drawn events in between. Each answer is judged
 * by a scan. {@code -Drepeats.seed=N} draws other events.
 */
class DrawnRepeatsTest {
    private static final long SEED = Long.getLong("repeats.seed", 1);
    private static final int STORIES_EACH_WAY = 16;
    private static final String STORED = "stored";
    private static final String UNKNOWN = "commit_forgotten";
    private static final String FIRST = "{'id': 1, 'score': 0.1, 'note': 'a'}\n{'id': 2, 'score': 0.2, 'note': 'b'}";
    private static final List<String> OTHERS = List.of(
            FIRST.replace("1,", "7,"),
            FIRST.replace("0.2", "0.3"),
            FIRST.replace("'b'", "'c'"),
            "{'id': 1}",
            FIRST + "\n{}");

    private enum Way {
        STREAM_ROUTE,
        STREAM_CALL,
        COMMIT_ROUTE,
        COMMIT_CALL,
        REPLACEMENT,
        STAGED_PART,
        COMMITTED_PART,
        POST
    }

    private enum Event {
        ADD,
        WIDEN,
        ALLOW_NULL,
        DROP,
        REUSE_A_NAME,
        RENAME,
        PARTITION,
        WRITE_MORE,
        OPEN_AGAIN,
        CHECKPOINT
    }

    private Http http = new Http("");
    private boolean restarted;

    @Test
    void nothingIsAcknowledgedUnlessStoredAndNothingStoredIsDenied(@TempDir Path dir) throws IOException {
        var random = new Random(SEED);
        var stories = new ArrayList<Story>();
        for (int number = 0; number < STORIES_EACH_WAY * Way.values().length; number++) {
            var events = new ArrayList<>(List.of(Event.values()));
            Collections.shuffle(events, random);
            stories.add(new Story("drawn.t" + number, Way.values()[number / STORIES_EACH_WAY], events.subList(0, 3)));
        }
        try (var cluster = new TestCluster(dir, Map.of())) {
            NodeServer node = cluster.startNode();
            http = new Http(node.address());
            together(stories, Story::begin);
            together(stories, Story::repeat);
            node.close();
            restarted = true;
            http = new Http(cluster.startNode().address());
            together(stories, Story::repeat);
            together(stories, Story::end);
        }
    }

    @Test
    void aCommittedPartIsConfirmedAfterAFloatIsWidened(@TempDir Path dir) throws IOException {
        try (var cluster = new TestCluster(dir, Map.of())) {
            http = new Http(cluster.startNode().address());
            var story = new Story("drawn.widened", Way.COMMITTED_PART, List.of(Event.WIDEN));
            story.begin();
            assertThat(story.write(0, FIRST)).isEqualTo(STORED);
        }
    }

    private static void together(List<Story> stories, Consumer<Story> step) {
        try (var threads = Executors.newFixedThreadPool(32)) {
            stories.stream()
                    .map(story -> CompletableFuture.runAsync(() -> step.accept(story), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private final class Story {
        private final String table;
        private final String path;
        private final Way way;
        private final List<Event> events;
        private final List<Long> ids = new ArrayList<>(List.of(1L, 2L));
        private String[] handle = {};
        private String idColumn = "id";
        private boolean hasNote = true;

        Story(String table, Way way, List<Event> events) {
            this.table = table;
            this.path = "/v1/tables/" + table;
            this.way = way;
            this.events = events;
        }

        void begin() {
            http.post(
                            "/v1/tables",
                            Http.quoted("{'table': '" + table
                                    + "', 'columns': 'id long not null, score float, note string'}"))
                    .ok();
            handle = open().split("\\.", -1);
            assertThat(write(0, FIRST)).as(toString()).isEqualTo(STORED);
            if (way == Way.COMMITTED_PART) {
                assertThat(commitPart(0)).as(toString()).isEqualTo(STORED);
            }
            events.forEach(this::happen);
        }

        void repeat() {
            for (String rows : OTHERS) {
                assertThat(write(0, rows)).as("%s: %s", this, rows).isNotEqualTo(STORED);
            }
            var answer = assertThat(write(0, FIRST)).as(toString());
            if (isStream() && events.contains(Event.OPEN_AGAIN)) {
                answer.isEqualTo("stream_fenced");
            } else if (mayBeForgotten()) {
                answer.isIn(STORED, UNKNOWN);
            } else {
                answer.isEqualTo(STORED);
            }
        }

        void end() {
            if (isPart()) {
                assertThat(commitPart(0)).as(toString()).isEqualTo(way == Way.STAGED_PART ? STORED : "no_such_part");
            }
            assertThat(http.post(path + "/scan", "{}")
                            .text()
                            .lines()
                            .map(line -> new Http.Response(200, line)
                                    .json()
                                    .path(idColumn)
                                    .asLong()))
                    .as(toString())
                    .containsExactlyInAnyOrderElementsOf(ids);
        }

        /** As the table of repeats in docs/guarantees.md has it. */
        private boolean mayBeForgotten() {
            boolean followed = ids.size() > 2;
            return switch (way) {
                case POST, STAGED_PART, COMMITTED_PART -> false;
                case STREAM_ROUTE, STREAM_CALL -> followed && restarted;
                case COMMIT_ROUTE, COMMIT_CALL, REPLACEMENT -> followed;
            };
        }

        private void happen(Event event) {
            switch (event) {
                case ADD -> alter("'add_column': 'unit', 'type': 'string'");
                case WIDEN -> alter("'widen_column': 'score', 'type': 'double'");
                case ALLOW_NULL -> alter("'allow_null': '" + idColumn + "'");
                case DROP -> dropNote();
                case REUSE_A_NAME -> {
                    dropNote();
                    alter("'add_column': 'note', 'type': 'string'");
                    hasNote = true;
                }
                case RENAME -> {
                    alter("'rename_column': 'id', 'to': 'number'");
                    idColumn = "number";
                }
                case PARTITION -> alter("'partition_by': ['bucket(2, " + idColumn + ")']");
                case WRITE_MORE -> {
                    String row = "{'" + (way == Way.POST ? idColumn : "id") + "': 100}";
                    if (write(1, row).equals(STORED)
                            && (!isPart() || commitPart(1).equals(STORED))) {
                        ids.add(100L);
                    }
                }
                case OPEN_AGAIN -> open();
                case CHECKPOINT -> http.post(path + "/checkpoint", "").ok();
            }
        }

        private void dropNote() {
            if (hasNote) {
                alter("'drop_column': 'note'");
                hasNote = false;
            }
        }

        private void alter(String change) {
            http.send("PATCH", path, Http.quoted("{" + change + "}")).ok();
        }

        private String open() {
            return http.post(path + (isStream() ? "/streams" : "/transactions") + "/job/open", "")
                    .ok()
                    .path("handle")
                    .asText();
        }

        /** Sends rows to the writer's first place, 0, or its second. */
        private String write(int place, String quoted) {
            String rows = Http.quoted(quoted);
            String holder = handle[0] + "." + handle[1];
            String commit = path + "/transactions/job/commit?handle=" + holder + "." + (place + 1) + ".s0";
            return outcomeOf(
                    switch (way) {
                        case STREAM_ROUTE ->
                            http.post(path + "/streams/job/append?handle=" + holder + ".s0&offset=" + 2 * place, rows)
                                    .json();
                        case STREAM_CALL -> call("null", "job", handle[1], 2 * place, place + 1, rows);
                        case COMMIT_ROUTE -> http.post(commit, rows).json();
                        case COMMIT_CALL -> call("'commit'", "job", handle[1], 0, place + 1, rows);
                        case REPLACEMENT ->
                            http.post(commit + (place == 0 ? "&replace=id%3C50" : "&replace=id%3E50"), rows)
                                    .json();
                        case STAGED_PART, COMMITTED_PART ->
                            call("'part'", new UUID(0, place).toString(), "0", 0, 0, rows);
                        case POST ->
                            http.with("Idempotency-Key", "key" + place)
                                    .with("Content-Type", "application/x-ndjson")
                                    .post(path + "/rows", rows)
                                    .json();
                    });
        }

        private JsonNode call(String purpose, String stream, String token, int offset, int sequence, String rows) {
            return http.calls("""
                    {'op': 'append', 'purpose': %s, 'table': '%s', 'table_id': '%s', 'tablet': 0, 'stream': '%s',
                     'token': %s, 'offset': %d, 'sequence': %d, 'schema_id': 0, 'format': 'jsonl', 'rows': '%s'}""".formatted(
                                    purpose,
                                    table,
                                    handle[0],
                                    stream,
                                    token,
                                    offset,
                                    sequence,
                                    Base64.getEncoder().encodeToString(rows.getBytes(UTF_8))))
                    .getFirst();
        }

        private String commitPart(int place) {
            String body = "{'handle': '" + open() + "', 'parts': ['" + new UUID(0, place) + ".1']}";
            return outcomeOf(http.post(path + "/transactions/job/commit-parts", Http.quoted(body))
                    .json());
        }

        private boolean isStream() {
            return way == Way.STREAM_ROUTE || way == Way.STREAM_CALL;
        }

        private boolean isPart() {
            return way == Way.STAGED_PART || way == Way.COMMITTED_PART;
        }

        private static String outcomeOf(JsonNode reply) {
            return reply.path("code").asText(STORED);
        }

        @Override
        public String toString() {
            return way + " after " + events + ", with -Drepeats.seed=" + SEED;
        }
    }
}
