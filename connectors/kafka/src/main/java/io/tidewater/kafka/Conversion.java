package io.tidewater.kafka;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a connector's settings tell of the way from a record's bytes to the sink.
 *
 * @param mayHideNulls whether the converter or a transform may replace a null by its field's default, unasked
 * @param moves take a payload's members to where the transforms put them
 */
record Conversion(boolean mayHideNulls, List<UnaryOperator<Map<?, ?>>> moves) {
    static final String REPLACE_NULL = "replace.null.with.default";

    /** Kafka's transforms that copy no fields of a value. */
    private static final Pattern HARMLESS = Pattern.compile(
            ".*\\$Key|(ExtractField|HoistField)\\$Value|(Regex|Timestamp)Router|Filter|ValueToKey|InsertHeader|DropHeaders");

    static Conversion of(Map<String, ?> settings, Host host) {
        String chosen = text(settings, SinkSettings.REPLACE_NULL);
        // Connect ignores a connector's settings for a converter that the connector does not name.
        boolean keepsNulls =
                host.keepsNulls() || (chosen.equalsIgnoreCase("false") && settings.get("value.converter") != null);
        var moves = new ArrayList<UnaryOperator<Map<?, ?>>>();
        for (String name : text(settings, "transforms").split(",", -1)) {
            if (name.isBlank()) {
                continue;
            }
            String prefix = "transforms." + name.strip() + ".";
            String type = text(settings, prefix + "type").replace("org.apache.kafka.connect.transforms.", "");
            // It lacks the setting, and would ignore it.
            boolean flattens = type.equals("Flatten$Value");
            keepsNulls &= HARMLESS.matcher(type).matches()
                    || (!flattens && text(settings, prefix + REPLACE_NULL).equalsIgnoreCase("false"));
            boolean always = text(settings, prefix + "predicate").isEmpty();
            if (type.equals("ReplaceField$Value")) {
                Map<String, String> sources = sourcesOf(text(settings, prefix + "renames"));
                moves.add(members -> rename(members, sources, always));
            } else if (always && flattens) {
                String delimiter =
                        settings.get(prefix + "delimiter") == null ? "." : text(settings, prefix + "delimiter");
                moves.add(members -> flatten(members, delimiter));
            } else if (always && type.equals("ExtractField$Value")) {
                String field = text(settings, prefix + "field");
                moves.add(members -> members.get(field) instanceof Map<?, ?> inner ? inner : new LinkedHashMap<>());
            }
        }
        return new Conversion(!keepsNulls && !chosen.equalsIgnoreCase("true"), moves);
    }

    Map<?, ?> move(@Nullable Object payload) {
        Map<?, ?> moved = payload instanceof Map<?, ?> members ? members : new LinkedHashMap<>();
        for (UnaryOperator<Map<?, ?>> move : moves) {
            moved = move.apply(moved);
        }
        return moved;
    }

    /** Gives each new name its old one. */
    private static Map<String, String> sourcesOf(String renames) {
        var sources = new LinkedHashMap<String, String>();
        for (String rename : renames.split(",", -1)) {
            String[] names = rename.strip().split(":", -1);
            if (names.length >= 2) {
                sources.put(names[1], names[0]);
            }
        }
        return sources;
    }

    /** Behind a predicate, a new name may hold either of two members, so it gets neither. */
    private static Map<?, ?> rename(Map<?, ?> members, Map<String, String> sources, boolean always) {
        var renamed = new LinkedHashMap<Object, @Nullable Object>(members);
        sources.forEach((name, source) -> {
            if (always && members.containsKey(source)) {
                renamed.put(name, members.get(source));
            } else {
                renamed.remove(name);
            }
        });
        return renamed;
    }

    private static Map<?, ?> flatten(Map<?, ?> members, String delimiter) {
        var flat = new LinkedHashMap<Object, @Nullable Object>();
        members.forEach((name, value) -> {
            if (value instanceof Map<?, ?> inner) {
                flatten(inner, delimiter).forEach((path, leaf) -> flat.put(name + delimiter + path, leaf));
            } else {
                flat.put(String.valueOf(name), value);
            }
        });
        return flat;
    }

    private static String text(Map<String, ?> settings, String name) {
        Object value = settings.get(name);
        return value == null ? "" : value.toString().strip();
    }
}
