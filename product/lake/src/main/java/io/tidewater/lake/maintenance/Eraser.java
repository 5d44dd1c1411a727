package io.tidewater.lake.maintenance;

import io.tidewater.api.schema.Schema;
import io.tidewater.core.Iterators;
import io.tidewater.core.layout.MergeTag;
import io.tidewater.core.port.Erasure;
import io.tidewater.lake.iceberg.Entries;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.merge.FilePart;
import io.tidewater.lake.merge.TracedRows;
import io.tidewater.lake.scan.Pruner;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.expressions.StrictMetricsEvaluator;
import org.jspecify.annotations.Nullable;

/**
 * One round's part of an erasure: which files may hold its rows, and what is left afterwards. Only the manifests that
 * the table had at the first round can list such files, since every round takes the rows out of whatever it rewrites.
 */
final class Eraser {
    private static final String LAST_DELETE = "tidewater.last-delete";

    private final Erasure erasure;
    private final String folder;
    private final @Nullable StrictMetricsEvaluator everyRow;
    private final Pruner pressingRow;
    private final Map<String, List<String>> left = new HashMap<>();
    private final long erasedBefore;
    private final Set<String> suspects = new HashSet<>();
    private final Set<String> doomed = new HashSet<>();
    private long erasedNow;

    Eraser(
            Erasure erasure,
            Erasure.Progress progress,
            PartitionSpec spec,
            List<Manifest> manifests,
            Map<String, String> properties,
            String folder) {
        this.folder = folder;
        this.erasure = erasure;
        this.everyRow = erasure.cut() == null ? Pruner.wholeFilesOf(spec, erasure.rows()) : null;
        this.pressingRow = new Pruner(spec, erasure.pressing());
        Map<String, List<String>> known = progress.left();
        if (known != null) {
            left.putAll(known);
            erasedBefore = progress.erasedRows();
        } else {
            var anyRow = new Pruner(spec, erasure.rows());
            manifests.stream()
                    .filter(manifest -> manifest.files() > 0 && anyRow.mayMatch(manifest))
                    .forEach(manifest -> left.put(manifest.path(), List.of()));
            String last = properties.getOrDefault(LAST_DELETE, "");
            String own = erasure.id() + ":";
            erasedBefore =
                    erasure.id() != null && last.startsWith(own) ? Long.parseLong(last.substring(own.length())) : 0;
        }
    }

    boolean hasWorkIn(Manifest manifest) {
        return left.containsKey(manifest.path());
    }

    /** Takes on a manifest's files for this round. */
    void open(Manifest manifest, Entries files) {
        List<String> known = left.remove(manifest.path());
        if (known == null) {
            return;
        }
        Set<String> unread = Set.copyOf(known);
        List<Long> cut = erasure.cut();
        for (DataFile file : files) {
            if (!unread.isEmpty() && !unread.contains(file.location())) {
                continue;
            }
            if (erasure.gathers()) {
                if (!file.location().startsWith(folder)) {
                    suspects.add(file.location());
                }
            } else if (everyRow != null && everyRow.eval(file)) {
                doomed.add(file.location());
                suspects.add(file.location());
            } else if (pressingRow.mayMatch(file)
                    && (cut == null || MergeTag.in(file.location()).isBefore(cut))) {
                suspects.add(file.location());
            }
        }
    }

    boolean suspects(DataFile file) {
        return suspects.contains(file.location());
    }

    /** Whether its statistics show that the whole file goes, so that it need not be read. */
    boolean dooms(DataFile file) {
        return doomed.contains(file.location());
    }

    void drop(DataFile file) {
        suspects.remove(file.location());
        erasedNow += file.recordCount();
    }

    /** Decodes only the filter's columns. A file that would lose no row is no longer suspect. */
    boolean findsRowsIn(String key, DataFile file, byte[] bytes) {
        if (erasure.gathers()) {
            return true;
        }
        var batches = TracedRows.read(
                key, file, bytes, new Schema(List.copyOf(erasure.rows().fields())));
        while (batches.hasNext()) {
            TracedRows rows = batches.next();
            if (erasure.survivors(rows.batch(), rows.lineage()).length
                    < rows.batch().rowCount()) {
                return true;
            }
        }
        suspects.remove(file.location());
        return false;
    }

    /** The rows that stay, of a file that is being rewritten. */
    Iterator<? extends FilePart> sift(String key, DataFile file, byte[] bytes, Schema schema) {
        if (!suspects.remove(file.location()) || erasure.gathers()) {
            return FilePart.read(key, file, bytes, schema);
        }
        return Iterators.flatMap(TracedRows.read(key, file, bytes, schema), rows -> {
            int[] kept = erasure.survivors(rows.batch(), rows.lineage());
            int gone = rows.batch().rowCount() - kept.length;
            erasedNow += gone;
            return (kept.length == 0 ? List.<TracedRows>of() : List.of(gone == 0 ? rows : rows.select(kept)))
                    .iterator();
        });
    }

    long erasedNow() {
        return erasedNow;
    }

    /** Says which manifest lists these files once the round is over. */
    void close(Manifest manifest, List<DataFile> files) {
        List<String> unread = files.stream()
                .map(DataFile::location)
                .filter(suspects::contains)
                .toList();
        if (!unread.isEmpty()) {
            left.put(manifest.path(), unread);
        }
    }

    Erasure.Progress progress(boolean compactsNext) {
        return new Erasure.Progress(Map.copyOf(left), erasedBefore + erasedNow, compactsNext);
    }

    /** What the table's properties gain, so that a delete's count outlives this node. */
    Map<String, String> properties() {
        return erasure.id() == null || erasedNow == 0
                ? Map.of()
                : Map.of(LAST_DELETE, erasure.id() + ":" + (erasedBefore + erasedNow));
    }
}
