package io.tidewater.lake.iceberg;

import java.util.AbstractMap;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A JSON object of strings from a stored metadata file, such as a snapshot's summary. A commit looks up a few names in the text, and
 * copies the text to the next version. The text has no spaces between its tokens, and no escapes. Immutable.
 */
final class JsonStrings extends AbstractMap<String, String> {
    private static final String BEFORE_VALUE = "\":\"";

    private final String text;

    private JsonStrings(String text) {
        this.text = text;
    }

    /** An object with escapes is parsed at once, into an ordinary map. */
    static Map<String, String> of(String text) {
        if (text.indexOf('\\') < 0) {
            return new JsonStrings(text);
        }
        var entries = new LinkedHashMap<String, String>();
        Metadata.tree(text)
                .properties()
                .forEach(entry -> entries.put(entry.getKey(), entry.getValue().asText()));
        return entries;
    }

    String text() {
        return text;
    }

    @Override
    public @Nullable String get(@Nullable Object key) {
        if (!(key instanceof String name) || name.indexOf('"') >= 0) {
            return null;
        }
        for (int at = text.indexOf(name, 2); at >= 0 && at < text.length(); at = text.indexOf(name, at + 1)) {
            int end = at + name.length();
            if (text.charAt(at - 1) == '"' && text.startsWith(BEFORE_VALUE, end) && opensName(at - 1)) {
                int from = end + BEFORE_VALUE.length();
                return text.substring(from, text.indexOf('"', from));
            }
        }
        return null;
    }

    private boolean opensName(int quote) {
        return quote == 1 || text.startsWith("\",", quote - 2);
    }

    @Override
    public String getOrDefault(@Nullable Object key, String otherwise) {
        String value = get(key);
        return value == null ? otherwise : value;
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
        return get(key) != null;
    }

    @Override
    public Set<Entry<String, String>> entrySet() {
        var entries = new LinkedHashMap<String, String>();
        for (int name = 2; name < text.length(); ) {
            int end = text.indexOf('"', name);
            int value = end + BEFORE_VALUE.length();
            int last = text.indexOf('"', value);
            entries.put(text.substring(name, end), text.substring(value, last));
            name = last + "\",\"".length();
        }
        return Collections.unmodifiableSet(entries.entrySet());
    }
}
