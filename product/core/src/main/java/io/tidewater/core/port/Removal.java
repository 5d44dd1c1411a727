package io.tidewater.core.port;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.filter.FieldPath;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.table.TableDefinition;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows that are to leave a base table, whether for a delete, a retention or a replacement. They are <em>doomed</em>.
 *
 * @param rows what they pass
 * @param pressing a file is worth reading only if it may hold a row that passes this too
 * @param stamps what they are stamped with
 * @param damagedFile the key or location of a data file that cannot be read. If it is given, its rows are doomed and no others
 */
public record Removal(
        Filter rows,
        Filter pressing,
        StampSet stamps,
        Findings findings,
        @Nullable String damagedFile) {
    /**
     * The locations of the files and manifests that earlier rounds have read. Stored objects never change, so no other rewrite
     * can make this wrong: what it moves lies in a new file, which is read in its turn. Thread-safe.
     *
     * @param spared those without a doomed row
     * @param doomed those without any other
     */
    public record Findings(Set<String> spared, Set<String> doomed) {}

    /** Of the matching rows whose stamps are at most {@code throughSequence}. */
    public static Removal of(Filter rows, Filter pressing, long throughSequence) {
        return new Removal(
                rows,
                pressing,
                new StampSet(throughSequence, List.of()),
                new Findings(ConcurrentHashMap.newKeySet(), ConcurrentHashMap.newKeySet()),
                null);
    }

    public static Removal of(Filter rows) {
        return of(rows, rows, Long.MAX_VALUE);
    }

    /** The two share their findings, so they must agree on every stamp that has been looked at. */
    public Removal with(StampSet others) {
        return new Removal(rows, pressing, others, findings, damagedFile);
    }

    public Removal givingUp(@Nullable String file) {
        return new Removal(rows, pressing, stamps, findings, file);
    }

    /** A filter means what it meant only while its columns keep their names and types. */
    public void requireColumnsOf(TableDefinition table) {
        for (FieldPath column : rows.paths()) {
            if (!column.isUnchangedIn(table.schema())) {
                throw new TidewaterException(
                        ErrorCode.SCHEMA_CONFLICT,
                        "column %s of %s was changed while rows were being removed by it. Try again"
                                .formatted(column, table.name()));
            }
        }
    }
}
