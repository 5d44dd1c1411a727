package io.tidewater.client.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import io.tidewater.protocol.routing.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Nodes that answer from a scenario's script. */
final class ScriptedNodes implements Transport {
    private record Step(JsonNode json, List<CompletableFuture<List<Reply>>> taken) {}

    private final List<Step> steps = new ArrayList<>();
    private final List<String> unexpected = new ArrayList<>();
    private final Scheduler clock;

    private final Map<String, JsonNode> greetings = new HashMap<>();
    private final Set<String> dialled = new HashSet<>();
    private final List<Watcher> watchers = new ArrayList<>();

    ScriptedNodes(JsonNode scenario, Scheduler clock) {
        this.clock = clock;
        scenario.get("script").forEach(step -> steps.add(new Step(step, new ArrayList<>())));
        greetings.putAll(scenario.get("hello")
                .propertyStream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
        scenario.path("events")
                .forEach(event ->
                        clock.schedule(Duration.ofMillis(event.get("at_ms").asLong()), () -> happen(event)));
    }

    @Override
    public void watch(Watcher watcher) {
        watchers.add(watcher);
    }

    private void happen(JsonNode event) {
        String node = event.get("node").asText();
        if (event.has("routes")) {
            greetings.put(node, event.get("routes"));
        }
        if (dialled.contains(node) && event.has("routes")) {
            tell(null, event.get("routes"));
        } else if (dialled.contains(node)) {
            tell(node, Health.valueOf(event.get("health").asText().toUpperCase(Locale.ROOT)));
        }
    }

    private void tell(String greeter, JsonNode routes) {
        watchers.forEach(watcher -> watcher.learned(greeter, Wire.JSON.convertValue(routes, Reply.Routes.class)));
    }

    private void tell(String node, Health health) {
        watchers.forEach(watcher -> watcher.changed(node, health));
    }

    private void dial(String node, JsonNode step) {
        boolean accepted = !List.of("refused", "unauthenticated")
                .contains(step.path("fault").asText());
        if (accepted && dialled.add(node) && greetings.containsKey(node)) {
            tell(node, greetings.get(node));
            tell(node, Health.UP);
        }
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
        JsonNode sent = Wire.JSON.valueToTree(new Wire.Request(calls)).at("/calls/0");
        long now = clock.wallMillis();
        var response = new CompletableFuture<List<Reply>>();
        for (Step step : steps) {
            JsonNode json = step.json();
            if (json.get("to").asText().equals(address)
                    && step.taken().size() < json.path("up_to").asInt(1)
                    && now >= json.path("from_ms").asLong(0)
                    && now <= json.path("by_ms").asLong(Long.MAX_VALUE)
                    && matches(json.get("call"), sent)) {
                step.taken().add(response);
                dial(address, json);
                long due = json.path("at_ms").asLong(now + json.path("after_ms").asLong(0));
                clock.schedule(Duration.ofMillis(due - now), () -> answer(address, json, response));
                return response;
            }
        }
        unexpected.add(now + " ms, to " + address + ": " + sent);
        return response;
    }

    private void answer(String address, JsonNode step, CompletableFuture<List<Reply>> response) {
        switch (step.path("fault").asText("none")) {
            case "none" -> response.complete(List.of(Wire.JSON.convertValue(step.get("reply"), Reply.class)));
            case "refused" -> response.completeExceptionally(new ConnectionRefused(address));
            case "broken" -> {
                dialled.remove(address);
                tell(address, Health.BROKEN);
                response.completeExceptionally(new TidewaterException(ErrorCode.UNAVAILABLE, "reset"));
            }
            case "unauthenticated" ->
                response.completeExceptionally(new TidewaterException(ErrorCode.UNAUTHENTICATED, "unknown token"));
            case "silence" -> {}
            default -> throw new AssertionError("unknown fault in " + step);
        }
    }

    void assertFollowed() {
        assertThat(unexpected).as("calls that are not in the script").isEmpty();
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
