package io.tidewater.api.wire;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that take checkpoints and read rows. Name them through {@link Call}. */
public interface CallsOfReaders {
    /**
     * Seals the tablet's open generation, unless it is empty.
     *
     * @param tableId may be left out for the home tablet, whose reply gives it
     * @param trigger also queues a pass
     * @param all asks the home to seal the other tablets too
     */
    @JsonTypeName("seal")
    record Seal(TableName table, @Nullable String tableId, int tablet, boolean trigger, boolean all)
            implements Call.ToTablet<Reply.Sealed> {
        public Seal(TableName table, @Nullable String tableId, int tablet, boolean trigger) {
            this(table, tableId, tablet, trigger, false);
        }
    }

    /**
     * Triggers a pass, then waits up to {@code waitMillis} for a ticket's {@code generations} to be published. The home
     * waits for every tablet's and gives the receipt; any other tablet waits only for its own.
     *
     * @param origin the ticket's, which the home checks
     */
    @JsonTypeName("watch")
    record Watch(
            TableName table,
            String tableId,
            int tablet,
            List<Long> generations,
            long waitMillis,
            @Nullable String origin)
            implements Call.ToTablet<Reply.Progress> {}

    /**
     * The tablet's part of its shard's manifest.
     *
     * @param withRows rows that are only in the log come too
     * @param withoutSchemas for a caller that has them from the home, and would get a long history once for each tablet
     */
    @JsonTypeName("read_tablet")
    record ReadTablet(TableName table, @Nullable String tableId, int tablet, boolean withRows, boolean withoutSchemas)
            implements Call.ToTablet<Reply.TabletView> {
        public ReadTablet(TableName table, @Nullable String tableId, int tablet, boolean withRows) {
            this(table, tableId, tablet, withRows, false);
        }
    }

    /**
     * Scans a base table in one reply, if the rows lie in a few small files. That saves a job a connection, and the home's
     * owner still has the files that it has just made.
     *
     * @param version the id in a receipt's pinned name; absent for the newest
     */
    @JsonTypeName("scan_table")
    record ScanTable(TableName table, @Nullable String version, ScanRequest request)
            implements Call.ToTablet<Reply.Scanned> {
        /** Of files and manifests. A reply shares its connection with appends and checkpoints, and must not hold them up. */
        public static final long MOST_STORED_BYTES = 1 << 20;
    }
}
