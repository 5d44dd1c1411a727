package io.tidewater.lake.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.AbstractList;
import org.jspecify.annotations.Nullable;

/**
 * A JSON array from a stored metadata file, such as its schemas. Most commits copy it to the next version without looking inside,
 * so it is parsed only when somebody asks for an element. Thread-safe.
 */
final class JsonList extends AbstractList<JsonNode> {
    private final String text;
    private volatile @Nullable JsonNode parsed;

    JsonList(String text) {
        this.text = text;
    }

    String text() {
        return text;
    }

    @Override
    public JsonNode get(int index) {
        return array().required(index);
    }

    @Override
    public int size() {
        return array().size();
    }

    private JsonNode array() {
        JsonNode known = parsed;
        if (known == null) {
            known = Metadata.tree(text);
            parsed = known;
        }
        return known;
    }
}
