package io.tidewater.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.lake.iceberg.Metadata.LogEntry;
import io.tidewater.lake.iceberg.Metadata.Ref;
import io.tidewater.lake.iceberg.Metadata.SortOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Cuts a file that {@link MetadataWriter} wrote into the parts that the next commit copies, without parsing what is inside them. It
 * finds the end of a part by searching for the name that follows. No string can hold such a name with its quotes, since a quote in a
 * string is escaped. Used once, by one thread.
 */
final class MetadataSplitter {
    /** The file is not laid out as the writer does it. */
    private static final class OtherLayout extends RuntimeException {
        OtherLayout() {
            super(null, null, false, false);
        }
    }

    private final String text;
    private int at;

    private MetadataSplitter(String text) {
        this.text = text;
    }

    /** Nothing if the file has another layout, and needs a real parser. */
    static Optional<Metadata> split(byte[] json) {
        try {
            return Optional.of(new MetadataSplitter(new String(json, UTF_8)).table());
        } catch (OtherLayout | NumberFormatException other) {
            return Optional.empty();
        }
    }

    private Metadata table() {
        var table = new Metadata(
                integer("{\"format-version\":"),
                string(",\"table-uuid\":"),
                string(",\"location\":"),
                number(",\"last-sequence-number\":"),
                number(",\"last-updated-ms\":"),
                integer(",\"last-column-id\":"),
                integer(",\"current-schema-id\":"),
                trees(",\"schemas\":", "],\"default-spec-id\":"),
                integer(",\"default-spec-id\":"),
                trees(",\"partition-specs\":", "],\"last-partition-id\":"),
                integer(",\"last-partition-id\":"),
                integer(",\"default-sort-order-id\":"),
                array(",\"sort-orders\":[", this::order),
                strings(",\"properties\":", "},\"current-snapshot-id\":"),
                number(",\"current-snapshot-id\":"),
                refs(),
                array(",\"snapshots\":[", this::snapshot),
                array(",\"snapshot-log\":[", this::logEntry),
                List.of());
        expect(",\"metadata-log\":[]}");
        if (at != text.length()) {
            throw new OtherLayout();
        }
        return table;
    }

    /** An order's fields have no arrays, and no strings that a user chose. */
    private SortOrder order() {
        return closed(new SortOrder(integer("{\"order-id\":"), trees(",\"fields\":", "]")));
    }

    private Map<String, Ref> refs() {
        expect(",\"refs\":{");
        return skip("}")
                ? Map.of()
                : closed(Map.of("main", closed(new Ref(number("\"main\":{\"snapshot-id\":"), string(",\"type\":")))));
    }

    private Snapshot snapshot() {
        return closed(Snapshot.parsed(
                number("{\"sequence-number\":"),
                number(",\"snapshot-id\":"),
                skip(",\"parent-snapshot-id\":") ? number("") : null,
                number(",\"timestamp-ms\":"),
                strings(",\"summary\":", "},\"manifest-list\":"),
                string(",\"manifest-list\":"),
                integer(",\"schema-id\":")));
    }

    private LogEntry logEntry() {
        return closed(new LogEntry(number("{\"timestamp-ms\":"), number(",\"snapshot-id\":")));
    }

    private <T> List<T> array(String before, Supplier<T> element) {
        expect(before);
        var elements = new ArrayList<T>();
        while (!skip("]")) {
            expect(elements.isEmpty() ? "" : ",");
            elements.add(element.get());
        }
        return elements;
    }

    private List<JsonNode> trees(String before, String ending) {
        return new JsonList(part(before, ending));
    }

    private Map<String, String> strings(String before, String ending) {
        return JsonStrings.of(part(before, ending));
    }

    /** The text from after {@code before} through the first character of {@code ending}. */
    private String part(String before, String ending) {
        expect(before);
        int from = at;
        at = text.indexOf(ending, from) + 1;
        if (at == 0) {
            throw new OtherLayout();
        }
        return text.substring(from, at);
    }

    private String string(String before) {
        expect(before);
        expect("\"");
        int from = at;
        at = text.indexOf('"', from) + 1;
        if (at == 0 || text.indexOf('\\', from, at) >= 0) {
            throw new OtherLayout();
        }
        return text.substring(from, at - 1);
    }

    private int integer(String before) {
        long value = number(before);
        if (value != (int) value) {
            throw new OtherLayout();
        }
        return (int) value;
    }

    private long number(String before) {
        expect(before);
        int from = at;
        while (at < text.length() && text.charAt(at) != ',' && text.charAt(at) != '}') {
            at++;
        }
        return Long.parseLong(text, from, at, 10);
    }

    private <T> T closed(T value) {
        expect("}");
        return value;
    }

    private void expect(String literal) {
        if (!skip(literal)) {
            throw new OtherLayout();
        }
    }

    private boolean skip(String literal) {
        boolean found = text.startsWith(literal, at);
        at += found ? literal.length() : 0;
        return found;
    }
}
