package io.tidewater.core.scan;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableDefinition;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which scans since a position a table allows. In a table with a primary key a later row may replace or delete an earlier one, so a
 * reader who only adds the new rows to its copy would go wrong. It must ask for {@code changes}, which says that it applies them by key.
 */
public final class ChangeScans {

    private ChangeScans() {}

    /**
     * Fails as {@link ErrorCode#BAD_REQUEST} unless a copy that takes the scan's rows in the way that the request implies stays exact.
     *
     * @param columns those that the scan gives
     */
    public static void check(TableDefinition table, ScanRequest request, Schema columns, @Nullable Filter filter) {
        PrimaryKey key = table.primaryKey();
        if (key == null) {
            require(
                    !request.changes(),
                    "changes needs a table with a primary key, and " + table.name() + " has none. Use since alone");
            return;
        }
        if (key.keepFirst() || (request.since() == null && !request.changes())) {
            return;
        }
        require(
                request.changes(),
                table.name()
                        + " has a primary key, so rows since a position replace or delete earlier ones. Ask for changes, and apply them by key");
        require(
                filter == null
                        || filter.fields().stream()
                                .allMatch(field -> key.fieldIds().contains(field.id())),
                "a scan of changes can filter only by the key's columns, or it would miss a row that has ceased to pass the filter");
        require(
                request.count()
                        || Stream.concat(key.fieldIds().stream(), Stream.ofNullable(key.deleteFieldId()))
                                .allMatch(id -> columns.findField(id).isPresent()),
                "a scan of changes must have the key's columns and " + PrimaryKey.DELETE_COLUMN + " among its columns");
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, otherwise);
        }
    }
}
