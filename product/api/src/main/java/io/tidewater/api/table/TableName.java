package io.tidewater.api.table;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;

/** A table's {@code namespace.name}. Both parts are letters, digits, underscores and hyphens, and case matters. */
public record TableName(String namespace, String name) implements Comparable<TableName> {
    public static final int MAX_PART_LENGTH = 128;

    public TableName {
        if (!isPart(namespace) || !isPart(name)) {
            throw invalid(namespace + "." + name);
        }
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static TableName parse(String text) {
        int dot = text.indexOf('.');
        if (dot < 0) {
            throw invalid(text);
        }
        return new TableName(text.substring(0, dot), text.substring(dot + 1));
    }

    public static boolean isValid(String text) {
        int dot = text.indexOf('.');
        return dot >= 0 && isPart(text.substring(0, dot)) && isPart(text.substring(dot + 1));
    }

    /** Gives the text back, or fails as {@link ErrorCode#BAD_REQUEST} if no namespace could have it as its name. */
    public static String requireNamespace(String text) {
        if (!isPart(text)) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    quoted(text) + " is not a namespace: write 1 to " + MAX_PART_LENGTH + " letters, digits, _ or -");
        }
        return text;
    }

    /** The one spelling that stands for all that differ from the text only in letter case. It is the lower case of most texts. */
    public static String folded(String text) {
        char[] letters = text.toCharArray();
        for (int i = 0; i < letters.length; i++) {
            letters[i] = Character.toLowerCase(Character.toUpperCase(letters[i]));
        }
        return new String(letters);
    }

    public TableName folded() {
        return new TableName(folded(namespace), folded(name));
    }

    private static String quoted(String text) {
        return "\"" + (text.length() > 300 ? text.substring(0, 300) + "..." : text) + "\"";
    }

    private static boolean isPart(String part) {
        for (int i = 0; i < part.length(); i++) {
            char c = part.charAt(i);
            if (!Character.isLetterOrDigit(c) && c != '_' && c != '-') {
                return false;
            }
        }
        return !part.isEmpty() && part.length() <= MAX_PART_LENGTH;
    }

    private static TidewaterException invalid(String text) {
        return new TidewaterException(
                ErrorCode.BAD_REQUEST,
                quoted(text) + " is not a table name: write namespace.name, each part of 1 to " + MAX_PART_LENGTH
                        + " letters, digits, _ or -");
    }

    @Override
    public int compareTo(TableName other) {
        int order = namespace.compareTo(other.namespace);
        return order != 0 ? order : name.compareTo(other.name);
    }

    @JsonValue
    @Override
    public String toString() {
        return namespace + "." + name;
    }
}
