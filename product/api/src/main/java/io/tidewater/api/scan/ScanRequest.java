package io.tidewater.api.scan;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/tables/{table}/scan}. Every field may be left out.
 *
 * @param columns absent for all of them
 * @param where a filter such as {@code delay > 60 and origin = 'SFO'}
 * @param count asks for the number of rows in place of the rows
 * @param baseOnly leaves out rows that are not in the base table yet
 * @param format absent for the server's default
 * @param since an earlier receipt's position, which leaves out that receipt's rows. Only a receipt is scanned with it
 * @param includeReplacements lets {@code since} give rows that have taken the place of others, where it would fail
 * @param changes lets {@code since} read a table with a primary key. It gives one row for each key that has changed, in which {@code
 *     _delete} is true if the key has gone
 * @param key in place of a filter, the text of a value for each column of the table's primary key
 */
public record ScanRequest(
        @Nullable List<String> columns,
        @Nullable String where,
        @Nullable Long limit,
        boolean count,
        boolean baseOnly,
        @Nullable Format format,
        @Nullable String since,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean includeReplacements,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean changes,
        @Nullable List<String> key) {
    /** How rows come back. */
    public enum Format {
        /** Frames, with batches in the native encoding. */
        NATIVE,
        ARROW,
        /** Frames, with batches in Arrow's encoding. */
        ARROW_FRAMES,
        /** JSON Lines that name or hold Parquet files. */
        FILES,
        JSONL,
        CSV;

        @JsonValue
        public String wireName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public ScanRequest {
        if (key != null && (where != null || key.stream().anyMatch(Objects::isNull))) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, where != null ? "give either key or where" : "a key cannot hold null");
        }
        if (limit != null && limit < 0) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "a scan's limit cannot be negative");
        }
    }

    public ScanRequest(
            @Nullable List<String> columns,
            @Nullable String where,
            @Nullable Long limit,
            boolean count,
            boolean baseOnly,
            @Nullable Format format) {
        this(columns, where, limit, count, baseOnly, format, null, false, false, null);
    }

    /** Every column of every acknowledged row. */
    public static ScanRequest all() {
        return new ScanRequest(null, null, null, false, false, null);
    }

    public ScanRequest withColumns(@Nullable List<String> names) {
        return new ScanRequest(names, where, limit, count, baseOnly, format, since, includeReplacements, changes, key);
    }

    public ScanRequest withWhere(@Nullable String filter) {
        return new ScanRequest(
                columns, filter, limit, count, baseOnly, format, since, includeReplacements, changes, key);
    }

    public ScanRequest withLimit(@Nullable Long rows) {
        return new ScanRequest(columns, where, rows, count, baseOnly, format, since, includeReplacements, changes, key);
    }

    public ScanRequest withCount(boolean countOnly) {
        return new ScanRequest(
                columns, where, limit, countOnly, baseOnly, format, since, includeReplacements, changes, key);
    }

    public ScanRequest withBaseOnly(boolean onlyBase) {
        return new ScanRequest(
                columns, where, limit, count, onlyBase, format, since, includeReplacements, changes, key);
    }

    public ScanRequest withFormat(Format wanted) {
        return new ScanRequest(
                columns, where, limit, count, baseOnly, wanted, since, includeReplacements, changes, key);
    }

    /** Null gives every row, so a job can pass its cursor on its first run too. */
    public ScanRequest withSince(@Nullable String position) {
        return new ScanRequest(
                columns, where, limit, count, baseOnly, format, position, includeReplacements, changes, key);
    }

    /** Only the row with this key. Each value is of the class that a scan gives for its column, or is its text. */
    public ScanRequest withKey(Object... values) {
        List<String> texts = Arrays.stream(values).map(ScanRequest::textOf).toList();
        return new ScanRequest(
                columns, where, limit, count, baseOnly, format, since, includeReplacements, changes, texts);
    }

    private static @Nullable String textOf(@Nullable Object value) {
        return value instanceof byte[] bytes
                ? Base64.getEncoder().encodeToString(bytes)
                : Objects.toString(value instanceof ZonedDateTime time ? time.toInstant() : value, null);
    }

    /** The text of the filter that its rows must pass, if there is one. */
    public @Nullable String filterIn(TableDefinition table) {
        if (key == null) {
            return where;
        }
        if (table.primaryKey() == null) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, table.name() + " has no primary key. Scan it with a filter");
        }
        return table.primaryKey().filterFor(key, table.schema());
    }

    public ScanRequest withChanges(boolean byKey) {
        return new ScanRequest(columns, where, limit, count, baseOnly, format, since, includeReplacements, byKey, key);
    }

    public ScanRequest withIncludeReplacements(boolean include) {
        return new ScanRequest(columns, where, limit, count, baseOnly, format, since, include, changes, key);
    }
}
