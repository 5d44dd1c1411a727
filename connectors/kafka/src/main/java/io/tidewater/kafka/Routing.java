package io.tidewater.kafka;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Names a record's table, by a template such as {@code web.${topic}} or {@code events.${value.kind}}. */
final class Routing {
    private static final Pattern BLANK = Pattern.compile("\\$\\{(?:topic|value\\.([^}]+))}");

    /** One more than there are blanks. */
    private final List<String> texts = new ArrayList<>();

    /** The field that fills each, or none for the topic. */
    private final List<Optional<String>> blanks = new ArrayList<>();

    private final boolean hasDot;
    private final Pattern names;

    Routing(String template) {
        int end = 0;
        for (Matcher blank = BLANK.matcher(template); blank.find(); end = blank.end()) {
            texts.add(template.substring(end, blank.start()));
            blanks.add(Optional.ofNullable(blank.group(1)));
        }
        texts.add(template.substring(end));
        names = Pattern.compile(texts.stream().map(Pattern::quote).collect(Collectors.joining(".*")));
        String sample = String.join("x", texts);
        hasDot = sample.contains(".");
        if (!TableName.isValid(hasDot || blanks.isEmpty() ? sample : "x." + sample)) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "write namespace.name, in letters, digits, _, -, ${topic} and ${value.FIELD}");
        }
    }

    /** If so, a table that is wrong or missing is one record's fault, and otherwise the operator's. */
    boolean goesByValue() {
        return blanks.stream().anyMatch(Optional::isPresent);
    }

    boolean mayGive(TableName table) {
        return names.matcher(table.toString()).matches();
    }

    /** The namespace of all tables, unless records or topics choose it. */
    Optional<String> namespace() {
        int dot = texts.get(0).indexOf('.');
        return dot < 0 ? Optional.empty() : Optional.of(texts.get(0).substring(0, dot));
    }

    /** The table that a topic names by itself, if any. A transform may yet rename the topic. */
    Optional<TableName> tableOf(String topic) {
        try {
            return goesByValue() ? Optional.empty() : Optional.of(tableOf(topic, Map.of()));
        } catch (TidewaterException noName) {
            return Optional.empty();
        }
    }

    TableName tableOf(String topic, Map<String, ?> values) {
        var name = new StringBuilder(texts.get(0));
        for (int i = 0; i < blanks.size(); i++) {
            String word = blanks.get(i).map(field -> wordIn(values, field)).orElse(topic);
            name.append(hasDot ? word.replace('.', '_') : word).append(texts.get(i + 1));
        }
        try {
            return TableName.parse(name.toString());
        } catch (TidewaterException e) {
            throw goesByValue()
                    ? new BadRowException(String.valueOf(e.getMessage()))
                    : new TidewaterException(
                            e.code(),
                            e.getMessage() + ". Set " + SinkSettings.TABLE + ", for example to kafka.${topic}",
                            e);
        }
    }

    private static String wordIn(Map<String, ?> values, String field) {
        Object value = values.get(field);
        if (value instanceof String || value instanceof Number || value instanceof Boolean) {
            return value.toString();
        }
        throw new BadRowException("the record needs text or a number here, to name its table").within(field);
    }
}
