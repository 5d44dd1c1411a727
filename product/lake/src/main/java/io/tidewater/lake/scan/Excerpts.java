package io.tidewater.lake.scan;

import io.tidewater.api.rows.Projections;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.time.Futures;
import io.tidewater.lake.iceberg.TableSpecs;
import io.tidewater.parquet.Excerpt;
import io.tidewater.parquet.RowGroupReader;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Says which of a scan's row groups its reader may decode, and cuts them out of their files. */
final class Excerpts {
    /** A reader may decode a row group all at once. A node decodes a heavier one in slices. */
    private static final long HEAVIEST_BYTES = 256 << 20;

    /** Unwanted bytes that cost less than a second request. */
    private static final int GAP_BYTES = 64 << 10;

    private final TableSpecs specs;
    private final Schema projection;
    private final long rowBytes;
    private final Pruner pruner;

    Excerpts(TableSpecs specs, Schema projection, Pruner pruner) {
        this.specs = specs;
        this.projection = projection;
        this.rowBytes = Projections.rowBytes(projection.fields());
        this.pruner = pruner;
    }

    /**
     * Null if the node must decode the group. A reader has no filter rules, and a URL opens all of a file, so that must
     * hold no column that the table has dropped.
     */
    @Nullable
    Excerpt of(RowGroupReader group) {
        long addedBytes = group.mostSlots()
                * Math.max(0, rowBytes - Projections.rowBytes(group.schema().fields()));
        if (group.decodedBytes() + addedBytes > HEAVIEST_BYTES
                || !pruner.allMatch(group)
                || !group.fileHasOnly(id -> specs.schema().findField(id) != null)) {
            return null;
        }
        Excerpt excerpt = group.excerpt(projection);
        return excerpt.isEmpty() ? null : excerpt;
    }

    /** Whether its bytes go with the response. A small file has been fetched whole by now, and checked against its key. */
    static boolean isCopied(Excerpt excerpt, OpenFile file, Handover.Form form) {
        return form == Handover.Form.COPIES
                || (form == Handover.Form.RANGES && file.isAtHand() && excerpt.pageBytes() <= OpenFile.CHEAP_BYTES);
    }

    /** Copying begins only when the result is taken. A small file that is wanted whole is its own excerpt. */
    static CompletableFuture<Supplier<Piece.Content>> fetch(
            Excerpt excerpt, RowGroupReader group, OpenFile file, Handover.Form form) {
        String location = file.file().location();
        if (isCopied(excerpt, file, form)) {
            if (file.isWhole()
                    && excerpt.hasEveryColumn()
                    && group.rowCount() == file.file().recordCount()) {
                return Futures.completed(() -> new Piece.Copied(file.tail()));
            }
            return file.fetch(group, excerpt.ranges(0))
                    .thenApply(stored -> () -> new Piece.Copied(excerpt.toFile(stored)));
        }
        if (form == Handover.Form.WHOLE_FILES) {
            return Futures.completed(
                    () -> new Piece.WholeFile(location, file.file().fileSizeInBytes()));
        }
        var ranges = excerpt.ranges(GAP_BYTES);
        return Futures.completed(() -> new Piece.Ranges(location, ranges, excerpt.footerAfter(ranges)));
    }
}
