package io.tidewater.api.scan;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.List;
import java.util.Locale;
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
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean changes) {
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
        this(columns, where, limit, count, baseOnly, format, null, false, false);
    }

    /** Every column of every acknowledged row. */
    public static ScanRequest all() {
        return new ScanRequest(null, null, null, false, false, null);
    }

    public ScanRequest withColumns(@Nullable List<String> names) {
        return new ScanRequest(names, where, limit, count, baseOnly, format, since, includeReplacements, changes);
    }

    public ScanRequest withWhere(@Nullable String filter) {
        return new ScanRequest(columns, filter, limit, count, baseOnly, format, since, includeReplacements, changes);
    }

    public ScanRequest withLimit(@Nullable Long rows) {
        return new ScanRequest(columns, where, rows, count, baseOnly, format, since, includeReplacements, changes);
    }

    public ScanRequest withCount(boolean countOnly) {
        return new ScanRequest(columns, where, limit, countOnly, baseOnly, format, since, includeReplacements, changes);
    }

    public ScanRequest withBaseOnly(boolean onlyBase) {
        return new ScanRequest(columns, where, limit, count, onlyBase, format, since, includeReplacements, changes);
    }

    public ScanRequest withFormat(Format wanted) {
        return new ScanRequest(columns, where, limit, count, baseOnly, wanted, since, includeReplacements, changes);
    }

    /** Null gives every row, so a job can pass its cursor on its first run too. */
    public ScanRequest withSince(@Nullable String position) {
        return new ScanRequest(columns, where, limit, count, baseOnly, format, position, includeReplacements, changes);
    }

    public ScanRequest withChanges(boolean byKey) {
        return new ScanRequest(columns, where, limit, count, baseOnly, format, since, includeReplacements, byKey);
    }

    public ScanRequest withIncludeReplacements(boolean include) {
        return new ScanRequest(columns, where, limit, count, baseOnly, format, since, include, changes);
    }
}
