package io.tidewater.formats.context;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.rows.TypeGuess;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.SchemaHistory;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.batch.Defaults;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The values that a file's rows have by lying in folders such as {@code dt=2026-09-01}, as Hive, Spark and pyarrow write
 * them. They fill only what a row lacks: its own value, or its own null, stays.
 */
public final class FolderValues {
    private static final String NULL = "__HIVE_DEFAULT_PARTITION__";
    private static final Pattern NOT_AN_ESCAPE = Pattern.compile("\\+|%(?!\\p{XDigit}{2})");

    private final Map<String, Value> values = new LinkedHashMap<>();

    private final Set<String> given = new ConcurrentSkipListSet<>();

    /** Takes the ways to one file as they were spelt, by its user and then by each link. The first to give a value decides. */
    public FolderValues(List<Path> paths) {
        paths.forEach(path -> valuesIn(path).forEach(values::putIfAbsent));
    }

    private static Map<String, Value> valuesIn(Path file) {
        var values = new LinkedHashMap<String, Value>();
        Path whole = file.normalize();
        for (int i = 0; i < whole.getNameCount() - 1; i++) {
            String[] parts = whole.getName(i).toString().split("=", 2);
            if (parts.length == 2 && !parts[0].isEmpty()) {
                values.put(Value.unescaped(parts[0]).toString(), Value.unescaped(parts[1]));
            }
        }
        return values;
    }

    /** Whether these give every value that the others give. */
    public boolean include(FolderValues others) {
        return values.entrySet().containsAll(others.values.entrySet());
    }

    /** The folders, as {@code name=value}, whose values have gone into some row so far. */
    public Set<String> given() {
        return given;
    }

    /** A file's own columns, followed by those that only its folders give. */
    public Schema addTo(Schema own) {
        var fields = new ArrayList<>(own.fields());
        values.forEach((name, value) -> {
            if (own.indexOf(name) < 0) {
                fields.add(Field.optional(name, guessOf(value).type()));
            }
        });
        return Schema.of(fields);
    }

    /** Each folder's value, by its name. */
    public Map<String, String> asText() {
        var text = new LinkedHashMap<String, String>();
        values.forEach((name, value) -> text.put(name, value.toString()));
        return text;
    }

    /** Shows the value of the folder that has this name, if there is one, to a table that gains columns. */
    public void show(String name, NewColumns columns) {
        Value value = values.get(name);
        if (value != null) {
            columns.member(name).ifPresent(place -> place.seeCells(guessOf(value)));
        }
    }

    private static TypeGuess guessOf(Value value) {
        var guess = new TypeGuess();
        if (!Set.of(NULL, "NULL").contains(value.toString())) {
            guess.see(value.toString());
        }
        return guess;
    }

    /** The folders, as {@code name=value}, that give a value to a column of this table. */
    public List<String> usedBy(Schema table) {
        return values.entrySet().stream()
                .filter(folder -> table.indexOf(folder.getKey()) >= 0)
                .map(folder -> folder.getKey() + "=" + folder.getValue())
                .toList();
    }

    /** The names of the folders for which this table has no column. */
    public List<String> unusedBy(Schema table) {
        return values.keySet().stream().filter(name -> table.indexOf(name) < 0).toList();
    }

    public Defaults defaultsFor(Schema table) {
        return defaultsFor(new SchemaHistory(List.of(table)), Rounding.USUAL);
    }

    /** A row is refused if it lacks a column for which there is only a folder under a former name. */
    public Defaults defaultsFor(SchemaHistory history, Rounding rounding) {
        Schema table = history.current();
        var sources = new HashMap<String, Supplier<Column>>();
        values.forEach((name, value) -> {
            int at = table.indexOf(name);
            if (at >= 0) {
                sources.put(
                        table.field(at).name(), () -> give(new ColumnBuilder(table.field(at), rounding), name, value));
            } else {
                history.columnOnceCalled(name)
                        .ifPresent(column -> sources.putIfAbsent(column.name(), () -> {
                            throw new BadRowException(
                                    "the folder " + name + "=" + value + " names a column that was renamed to "
                                            + Lexer.show(column.name()) + ": rename the folder too");
                        }));
            }
        });
        return new Defaults(sources);
    }

    private Column give(ColumnBuilder column, String name, Value value) {
        try {
            column.append(parse(column.field().type(), value));
        } catch (BadRowException e) {
            throw e.withHint("from the folder " + name + "=" + value);
        }
        given.add(name + "=" + value);
        return column.build();
    }

    private static @Nullable Object parse(Type type, Value value) {
        String text = value.toString();
        boolean binary = type.kind() == Type.Kind.BINARY;
        if (text.equals("NULL") && (binary || type.equals(Type.STRING))) {
            throw new BadRowException("DuckDB means a null by NULL, and Spark the word; for a null, write " + NULL);
        }
        if (type.isNested()) {
            throw new BadRowException("a folder cannot give a " + type);
        }
        if (text.equals(NULL) || text.equals("NULL")) {
            return null;
        }
        if (!binary && !value.isText()) {
            throw new BadRowException("its escapes do not spell UTF-8");
        }
        return binary ? value.bytes() : text;
    }

    /** A folder's value is bytes, which need not be text. {@code octets} has a character for each. */
    private record Value(String octets) {
        /** Writers escape with percent signs, but unlike a form they leave a plus alone. */
        static Value unescaped(String name) {
            String asForm = NOT_AN_ESCAPE
                    .matcher(name)
                    .replaceAll(found -> found.group().equals("+") ? "%2B" : "%25");
            return new Value(URLDecoder.decode(new String(asForm.getBytes(UTF_8), ISO_8859_1), ISO_8859_1));
        }

        byte[] bytes() {
            return octets.getBytes(ISO_8859_1);
        }

        boolean isText() {
            return Arrays.equals(new String(bytes(), UTF_8).getBytes(UTF_8), bytes());
        }

        @Override
        public String toString() {
            return isText() ? new String(bytes(), UTF_8) : URLEncoder.encode(octets, ISO_8859_1);
        }
    }
}
