package io.tidewater.lake.commit;

import static com.fasterxml.jackson.core.StreamReadConstraints.DEFAULT_MAX_NAME_LEN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.Summary;
import io.tidewater.lake.object.LakeStore;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * What must hold of a version before it is published. A defect that fails a check stops one table's commits, where it would
 * have lost rows. Only what a commit changes is judged, so a table that is already damaged can go on. Pure.
 */
public final class CommitChecks {
    private CommitChecks() {}

    /** A summary says what its writer meant to do, and manifests count the entries that were really written. */
    static void requireAddsUp(TableName table, List<Manifest> before, List<Manifest> after, Summary summary) {
        long rows = sum(after, Manifest::rows) - sum(before, Manifest::rows);
        long files = sum(after, Manifest::files) - sum(before, Manifest::files);
        if (rows != summary.netAddedRows() || files != summary.netAddedFiles()) {
            throw refusal(
                    table,
                    "it should change by %d rows and %d files, but its manifests change by %d and %d"
                            .formatted(summary.netAddedRows(), summary.netAddedFiles(), rows, files));
        }
        if ((rows > 0 && !summary.isAppend()) || (rows < 0 && !summary.isDelete() && !summary.isKeyed())) {
            throw refusal(table, "its rows change by " + rows + ", which its kind of snapshot does not allow");
        }
        var listed = new HashSet<String>();
        for (Manifest manifest : after) {
            if (!listed.add(LakeStore.keyIn(manifest.path()))) {
                throw refusal(table, "it lists " + manifest.path() + " twice");
            }
        }
        if (!Collections.disjoint(listed, summary.replacedKeys())) {
            throw refusal(table, "it lists a manifest that would be deleted when its parent expires");
        }
        requireShort(table, summary.entries());
    }

    /** The metadata as it is stored, once that has been read back. Text that was copied from the parent is not parsed again. */
    public static byte[] readableJson(TableName table, Metadata metadata) {
        requireShort(table, metadata.properties());
        byte[] json = metadata.toJson();
        try {
            if (metadata.hasStoredShape()) {
                Metadata.parseLazily("it", json);
            } else {
                Metadata.parse("it", json);
            }
        } catch (TidewaterException e) {
            throw refusal(table, "its metadata cannot be read back: " + e.getCause());
        }
        return json;
    }

    /** In a table with a primary key a rewrite may drop stored rows, but none that a reader gets (rule K5). */
    static void requireKeysAddUp(TableName table, Summary parent, List<Manifest> deletes, Summary summary) {
        Summary.Hidden hidden = summary.hidden();
        if (!summary.isKeyed()
                || hidden.files() != sum(deletes, Manifest::files)
                || hidden.rows() != sum(deletes, Manifest::rows)) {
            throw refusal(table, "its delete manifests do not add up to its summary");
        }
        long change = summary.visibleRows() - parent.visibleRows();
        if (!summary.isAppend() && (change > 0 || (change < 0 && !summary.isDelete()))) {
            throw refusal(
                    table, "its standing rows change by " + change + ", which its kind of snapshot does not allow");
        }
    }

    private static void requireShort(TableName table, Map<String, String> values) {
        values.forEach((name, value) -> {
            if (value.length() > Metadata.LONGEST_STRING || name.getBytes(UTF_8).length > DEFAULT_MAX_NAME_LEN) {
                throw refusal(
                        table,
                        "its " + name.substring(0, Math.min(100, name.length()))
                                + " has more characters than readers take");
            }
        });
    }

    private static long sum(List<Manifest> manifests, ToLongFunction<Manifest> count) {
        long sum = 0;
        for (Manifest manifest : manifests) {
            sum += count.applyAsLong(manifest);
        }
        return sum;
    }

    private static TidewaterException refusal(TableName table, String reason) {
        return new TidewaterException(
                ErrorCode.INTERNAL, "a version of " + table + " was not published, because " + reason);
    }
}
