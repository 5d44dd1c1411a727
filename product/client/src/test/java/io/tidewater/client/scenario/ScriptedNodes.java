package io.tidewater.client.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import io.tidewater.client.routing.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Nodes that answer from a scenario's script. */
final class ScriptedNodes implements Transport {
    private record Step(JsonNode json, List<CompletableFuture<List<Reply>>> taken) {}

    private final List<Step> steps = new ArrayList<>();
    private final List<String> unexpected = new ArrayList<>();
    private final Scheduler clock;

    ScriptedNodes(JsonNode script, Scheduler clock) {
        script.forEach(step -> steps.add(new Step(step, new ArrayList<>())));
        this.clock = clock;
    }

    /** Whether {@code actual} has everything that {@code expected} names. */
    static boolean matches(JsonNode expected, JsonNode actual) {
        if (expected.isObject()) {
            return expected.propertyStream().allMatch(field -> matches(field.getValue(), actual.path(field.getKey())));
        }
        if (expected.isArray()) {
            return actual.isArray()
                    && expected.size() == actual.size()
                    && IntStream.range(0, expected.size()).allMatch(i -> matches(expected.get(i), actual.get(i)));
        }
        return expected.isNull() ? actual.isMissingNode() : expected.toString().equals(actual.toString());
    }

    @Override
    public CompletableFuture<List<Reply>> send(String address, List<Call<?>> calls) {
        JsonNode sent = Wire.JSON.valueToTree(new Wire.Request(calls)).get("calls");
        long now = clock.wallMillis();
        var response = new CompletableFuture<List<Reply>>();
        for (Step step : steps) {
            JsonNode json = step.json();
            if (json.get("to").asText().equals(address)
                    && step.taken().size() < json.path("up_to").asInt(1)
                    && now >= json.path("from_ms").asLong(0)
                    && now <= json.path("by_ms").asLong(Long.MAX_VALUE)
                    && matches(json.get("calls"), sent)) {
                step.taken().add(response);
                long due = json.path("at_ms").asLong(now + json.path("after_ms").asLong(0));
                clock.schedule(Duration.ofMillis(due - now), () -> answer(address, json, response));
                return response;
            }
        }
        unexpected.add(now + " ms, to " + address + ": " + sent);
        return response;
    }

    private static void answer(String address, JsonNode step, CompletableFuture<List<Reply>> response) {
        switch (step.path("fault").asText("none")) {
            case "none" ->
                response.complete(Wire.JSON.convertValue(step.get("replies"), new TypeReference<List<Reply>>() {}));
            case "refused" -> response.completeExceptionally(new ConnectionRefused(address));
            case "broken" -> response.completeExceptionally(new TidewaterException(ErrorCode.UNAVAILABLE, "reset"));
            case "unauthenticated" ->
                response.completeExceptionally(new TidewaterException(ErrorCode.UNAUTHENTICATED, "unknown token"));
            case "silence" -> {}
            default -> throw new AssertionError("unknown fault in " + step);
        }
    }

    void assertFollowed() {
        assertThat(unexpected).as("requests that are not in the script").isEmpty();
        for (Step step : steps) {
            if (!step.json().has("up_to")) {
                assertThat(step.taken()).as("%s", step.json()).hasSize(1);
            }
            if (step.json().has("abandoned")) {
                assertThat(step.taken().get(0)).as("%s", step.json()).isCancelled();
            }
        }
    }
}
