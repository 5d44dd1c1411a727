package io.tidewater.bench.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** One place in a workload file. Each accessor gives a checked value, or refuses the file and names the place. */
record Entry(JsonNode json, String path) {
    /** Thirty days, which keeps sums of times far from overflow. */
    private static final double MAX_SECONDS = 2_592_000;

    TidewaterException refusal(String problem) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, (path.isEmpty() ? "the file" : path) + " " + problem);
    }

    private TidewaterException mustBe(String expected) {
        String shown = json.toString();
        return refusal(
                "must be " + expected + ", not " + (shown.length() > 60 ? shown.substring(0, 60) + "..." : shown));
    }

    /** Requires an object with no keys but these, which are separated by spaces. */
    Entry allowing(String keys) {
        List<String> known = List.of(keys.split(" "));
        requireObject();
        json.fieldNames().forEachRemaining(key -> {
            if (!known.contains(key)) {
                throw refusal("has the unknown key \"" + key + "\"; its keys are " + String.join(", ", known));
            }
        });
        return this;
    }

    private void requireObject() {
        if (!json.isObject()) {
            throw mustBe("an object");
        }
    }

    Optional<Entry> find(String key) {
        requireObject();
        return Optional.ofNullable(json.get(key))
                .map(value -> new Entry(value, path.isEmpty() ? key : path + "." + key));
    }

    Entry get(String key) {
        return find(key).orElseThrow(() -> refusal("lacks the key \"" + key + "\""));
    }

    <T> List<T> each(Function<Entry, T> parse) {
        if (!json.isArray()) {
            throw mustBe("a list");
        }
        var items = new ArrayList<T>();
        for (int i = 0; i < json.size(); i++) {
            items.add(parse.apply(new Entry(json.get(i), path + "[" + i + "]")));
        }
        return List.copyOf(items);
    }

    /** The items of an optional list. */
    <T> List<T> eachOf(String key, Function<Entry, T> parse) {
        return find(key).map(list -> list.each(parse)).orElse(List.of());
    }

    String text() {
        if (!json.isTextual() || json.textValue().isEmpty()) {
            throw mustBe("some text");
        }
        return json.textValue();
    }

    String oneOf(List<String> choices) {
        if (!json.isTextual() || !choices.contains(json.textValue())) {
            throw mustBe("one of " + String.join(", ", choices));
        }
        return json.textValue();
    }

    @SafeVarargs
    final <E extends Enum<E>> E oneOf(E... choices) {
        var names = new ArrayList<String>();
        for (E choice : choices) {
            names.add(choice.name().toLowerCase(Locale.ROOT));
        }
        return choices[names.indexOf(oneOf(names))];
    }

    boolean flag() {
        if (!json.isBoolean()) {
            throw mustBe("true or false");
        }
        return json.booleanValue();
    }

    long whole(long min, long max) {
        if (!json.canConvertToExactIntegral()
                || !json.canConvertToLong()
                || json.longValue() < min
                || json.longValue() > max) {
            throw mustBe("a whole number from " + min + " to " + max);
        }
        return json.longValue();
    }

    int count(int max) {
        return (int) whole(1, max);
    }

    double number(double min, double max) {
        if (!json.isNumber() || json.doubleValue() < min || json.doubleValue() > max) {
            throw mustBe("a number from " + shown(min) + " to " + shown(max));
        }
        return json.doubleValue();
    }

    private static String shown(double bound) {
        BigDecimal exact = BigDecimal.valueOf(bound).stripTrailingZeros();
        return Math.abs(bound) < 1e15 ? exact.toPlainString() : exact.toString();
    }

    BigDecimal decimal() {
        if (!json.isNumber()) {
            throw mustBe("a number");
        }
        return json.decimalValue();
    }

    double share() {
        return number(0, 1);
    }

    double skew() {
        return number(0, 100);
    }

    long secondsAsMicros() {
        return Math.round(number(0, MAX_SECONDS) * 1e6);
    }

    /** A length of time that something repeats at, or lasts for, and so cannot be zero. */
    long periodAsMicros() {
        return Math.round(number(0.001, MAX_SECONDS) * 1e6);
    }

    long millisAsMicros() {
        return Math.round(number(0, MAX_SECONDS * 1e3) * 1e3);
    }

    Range range(ToLongFunction<Entry> parse) {
        List<Long> ends = json.isArray() ? each(parse::applyAsLong) : List.of();
        if (ends.size() != 2 || ends.get(0) > ends.get(1)) {
            throw mustBe("a range [low, high]");
        }
        return new Range(ends.get(0), ends.get(1));
    }
}
