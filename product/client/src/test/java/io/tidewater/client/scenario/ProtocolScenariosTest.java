package io.tidewater.client.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.checkpoint.Ticket;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Wire;
import io.tidewater.client.checkpoint.CheckpointListener;
import io.tidewater.client.checkpoint.Checkpoints;
import io.tidewater.client.fake.FakeClock;
import io.tidewater.client.stream.OpenWriters;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.stream.Streams;
import io.tidewater.client.table.Tables;
import io.tidewater.protocol.routing.Router;
import io.tidewater.protocol.routing.RouterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Plays the scenarios that the Java and Python clients share. */
class ProtocolScenariosTest {
    private static final Path DIRECTORY = Path.of("../../proof/protocol-scenarios");
    private static final int SEEDS = 20;

    static List<Path> scenarios() throws IOException {
        try (var files = Files.list(DIRECTORY.resolve("calls"))) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("scenarios")
    void followsTheScript(Path file) throws IOException {
        String text = Files.readString(file);
        for (var fixture :
                Wire.JSON.readTree(DIRECTORY.resolve("fixtures.json").toFile()).properties()) {
            text = text.replace(
                    "\"$" + fixture.getKey() + '"', fixture.getValue().toString());
        }
        for (int seed = 0; seed < SEEDS; seed++) {
            try {
                play(Wire.JSON.readTree(text), new FakeClock(seed));
            } catch (AssertionError failed) {
                throw new AssertionError(file.getFileName() + ", seed " + seed + ": " + failed.getMessage(), failed);
            }
        }
    }

    private static void play(JsonNode scenario, FakeClock clock) {
        var nodes = new ScriptedNodes(scenario, clock);
        var options = RouterOptions.defaults().inZone(scenario.path("zone").textValue());
        if (scenario.has("connect_timeout_ms")) {
            options = options.withConnectTimeout(
                    Duration.ofMillis(scenario.get("connect_timeout_ms").asLong()));
        }
        var router = new Router(
                scenario.get("seeds").valueStream().map(JsonNode::asText).toList(), nodes, clock, options);

        CompletableFuture<?> outcome = begin(scenario.get("do"), router, clock);
        clock.runUntil(outcome::isDone, Duration.ofMillis(scenario.path("by_ms").asLong(3_600_000)));
        clock.runFor(Duration.ZERO);

        nodes.assertFollowed();
        assertThat(outcome).isDone();
        if (scenario.has("error")) {
            assertThat(outcome.handle((value, thrown) -> thrown == null
                                    ? value
                                    : TidewaterException.from(thrown).code().wireName())
                            .join())
                    .isEqualTo(scenario.get("error").asText());
        } else {
            JsonNode result = Wire.JSON.valueToTree(outcome.join());
            assertThat(ScriptedNodes.matches(scenario.get("result"), result))
                    .as("%s", result)
                    .isTrue();
        }
        clock.runFor(Duration.ofMinutes(1));
        assertThat(clock.idle()).as("the client falls silent").isTrue();
    }

    private static CompletableFuture<?> begin(JsonNode action, Router router, FakeClock clock) {
        String verb = action.fieldNames().next();
        JsonNode what = action.get(verb);
        return switch (verb) {
            case "checkpoint" ->
                new Checkpoints(router, clock)
                        .checkpoint(
                                what.valueStream()
                                        .map(name -> TableName.parse(name.asText()))
                                        .toList(),
                                CheckpointListener.NONE);
            case "finish" -> new Checkpoints(router, clock).finish(Wire.JSON.convertValue(what, Ticket.class));
            case "add_column" ->
                new Tables(router, clock)
                        .addColumn(
                                tableOf(what),
                                what.get("name").asText(),
                                Type.parse(what.get("type").asText()))
                        .thenApply(table -> table.definition().schema().names());
            case "stream" -> write(what, router, clock);
            default -> throw new AssertionError("unknown action " + verb);
        };
    }

    private static CompletableFuture<?> write(JsonNode stream, Router router, FakeClock clock) {
        var writers = OpenWriters.abandonedAtEnd();
        List<Object> rejected = new ArrayList<>();
        var options = StreamOptions.defaults().withEpoch(stream.path("epoch").asLong(0));
        if (stream.has("set_aside")) {
            options = options.withOnRejected((row, cause) -> rejected.add(row));
        }
        return new Streams(router, clock, writers)
                .open(tableOf(stream), stream.get("name").asText(), options)
                .thenCompose(writer -> {
                    CompletableFuture<Void> turn = CompletableFuture.completedFuture(null);
                    for (JsonNode batch : stream.get("batches")) {
                        var rows = new ArrayList<Map<String, ?>>(
                                Collections.nCopies(batch.get("rows").asInt(), Map.of("id", 1)));
                        rows.addAll(Collections.nCopies(batch.path("bad_rows").asInt(0), Map.of()));
                        if (batch.has("after_ms")) {
                            turn = turn.thenCompose(done -> clock.sleep(
                                    Duration.ofMillis(batch.get("after_ms").asLong())));
                        }
                        turn = turn.thenRun(
                                () -> writer.append(rows, batch.path("cursor").textValue()));
                    }
                    if (stream.has("then_checkpoint")) {
                        return turn.thenCompose(done -> {
                            var receipt = new Checkpoints(router, clock, writers)
                                    .checkpoint(TableName.parse(
                                            stream.get("then_checkpoint").asText()));
                            if (stream.has("abandon_after_ms")) {
                                clock.schedule(
                                        Duration.ofMillis(
                                                stream.get("abandon_after_ms").asLong()),
                                        writer::abandon);
                            }
                            return receipt.<Object>thenApply(given -> given);
                        });
                    }
                    return turn.thenCompose(done -> writer.close())
                            .thenApply(next -> Map.of(
                                    "next_offset", next, "cursor", writer.cursor(), "rejected", rejected.size()));
                });
    }

    private static TableName tableOf(JsonNode action) {
        return TableName.parse(action.get("table").asText());
    }
}
