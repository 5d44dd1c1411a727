package io.tidewater.server.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** The decoded values in a request's path and query. A malformed one fails as {@link ErrorCode#BAD_REQUEST}. */
public final class Parameters {
    private final Map<String, String> pathValues;
    private final String uri;

    Parameters(Map<String, String> pathValues, String uri) {
        this.pathValues = pathValues;
        this.uri = uri;
    }

    /** The segment that stood for {@code {name}}, or nothing at all if the endpoint has no such segment. */
    public String path(String name) {
        return utf8(decoding(
                () -> new QueryStringDecoder(pathValues.getOrDefault(name, ""), StandardCharsets.ISO_8859_1).path()));
    }

    public TableName table() {
        return TableName.parse(path("table"));
    }

    /** Leaves it to the handler to refuse a name that is none. */
    Optional<TableName> tableIfAny() {
        try {
            return pathValues.containsKey("table") ? Optional.of(table()) : Optional.empty();
        } catch (TidewaterException _) {
            return Optional.empty();
        }
    }

    public Optional<String> text(String name) {
        return query().getOrDefault(name, List.of()).stream().findFirst().map(Parameters::utf8);
    }

    /** For a parameter of which a second value cannot safely be ignored. */
    public Optional<String> soleText(String name) {
        if (Set.copyOf(query().getOrDefault(name, List.of())).size() > 1) {
            throw bad("give " + name + " only once");
        }
        return text(name);
    }

    public Optional<Long> number(String name, long least, long most) {
        return text(name).map(text -> {
            try {
                long number = Long.parseLong(text);
                if (least <= number && number <= most) {
                    return number;
                }
            } catch (NumberFormatException _) {
                // Refused below, in the same words as one out of range.
            }
            throw bad(name + " must be a whole number from " + least + " to " + most);
        });
    }

    /** The one of these values that the parameter spells, in any case. */
    public <T> Optional<T> choice(String name, List<T> values) {
        return text(name)
                .map(text -> values.stream()
                        .filter(value -> value.toString().equalsIgnoreCase(text))
                        .findFirst()
                        .orElseThrow(() -> bad(
                                name + " must be one of " + values.toString().toLowerCase(Locale.ROOT))));
    }

    /** Refuses any other query parameter, since a misspelt one would otherwise be ignored in silence. */
    public Parameters only(String... names) {
        for (String given : query().keySet()) {
            if (!List.of(names).contains(given)) {
                throw bad("unknown parameter \"" + given + "\": this route takes " + new TreeSet<>(Set.of(names)));
            }
        }
        return this;
    }

    private Map<String, List<String>> query() {
        return decoding(() -> new QueryStringDecoder(uri, StandardCharsets.ISO_8859_1, true, 100, true).parameters());
    }

    /** The request line comes with a character for each byte, and escapes are undone to match. */
    private static String utf8(String bytes) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(StandardCharsets.ISO_8859_1.encode(bytes))
                    .toString();
        } catch (CharacterCodingException _) {
            throw bad("the URL has text that is not UTF-8");
        }
    }

    private static <T> T decoding(Supplier<T> step) {
        try {
            return step.get();
        } catch (IllegalArgumentException e) {
            throw bad("the URL has a malformed percent escape");
        }
    }

    private static TidewaterException bad(String message) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, message);
    }
}
