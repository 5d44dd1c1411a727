package io.tidewater.lake.compat;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.lake.object.NameMarks;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.ManifestFile;

/** The manifests that stock readers misread, or whose files they do. Pure. */
public final class StaleManifests {
    private StaleManifests() {}

    /**
     * Whether such a reader misreads any of these manifests, or of their files.
     *
     * @param onJava whether it is built on Iceberg's Java library, which misreads far fewer older files
     */
    public static boolean mislead(boolean onJava, List<? extends ManifestFile> manifests, TableDefinition table) {
        int needed =
                onJava ? FileSchemas.oldestThatIsReadRightlyOnJava(table) : FileSchemas.oldestThatIsReadRightly(table);
        return !among(manifests, table).isEmpty()
                || !withFilesBefore(needed, manifests).isEmpty();
    }

    /** Whether any of these manifests, or of their files, must be written again. */
    public static boolean anyAmong(List<? extends ManifestFile> manifests, TableDefinition table) {
        return !among(manifests, table).isEmpty()
                || !withOutdatedFiles(manifests, table).isEmpty();
    }

    /** The schema that it was written in, which its name says so that maintenance need not read it. */
    private static int schemaIdOf(ManifestFile manifest) {
        String path = manifest.path();
        int end = NameMarks.endOfStem(path);
        int filesSchema = NameMarks.startOfLast(path, "-s", end);
        end = filesSchema == NameMarks.NONE ? end : filesSchema;
        return Math.max(NameMarks.last(path, "m", end), NameMarks.last(path, "u", end));
    }

    /** A manifest lists bounds as the schema that it was written in needs them, which will not do once a column is widened. */
    public static <M extends ManifestFile> List<M> among(List<M> manifests, TableDefinition table) {
        int widened = FieldChange.lastIn(table, FieldChange::isWidening);
        var stale = new ArrayList<M>();
        for (M manifest : manifests) {
            int own = schemaIdOf(manifest);
            // A manifest that names no schema may lack a decimal's bounds, or list a partition that wrapped round.
            boolean early = own == FileSchemas.UNNAMED
                    ? widened > 0 || hasDecimals(table) || isTruncated(table)
                    : own < widened;
            if (early || DisputedPartitions.listsNull(manifest)) {
                stale.add(manifest);
            }
        }
        return stale;
    }

    public static <M extends ManifestFile> List<M> withOutdatedFiles(List<M> manifests, TableDefinition table) {
        return withFilesBefore(FileSchemas.oldestThatServes(table), manifests);
    }

    private static <M extends ManifestFile> List<M> withFilesBefore(int schemaId, List<M> manifests) {
        var older = new ArrayList<>(manifests);
        older.removeIf(manifest -> FileSchemas.idIn(manifest.path()) >= schemaId);
        return older;
    }

    /** Whether a version from an earlier release may have either kind. It takes one look at each column. */
    public static boolean mayBeInherited(TableDefinition table) {
        return table.schemaId() > 0
                || !table.partitionBy().isEmpty()
                || hasDecimals(table)
                || FileSchemas.wereMiswritten(table.schema().fields());
    }

    /** The most that the manifest gains if it is written again, in bounds for decimals that it has none for. */
    public static long growthOf(ManifestFile manifest, TableDefinition table) {
        int own = schemaIdOf(manifest);
        if (own == table.schemaId()) {
            return 0;
        }
        long had = own == FileSchemas.UNNAMED
                ? 0
                : ListedStatistics.mostAddedBytes(table.schemas().get(own));
        return (manifest.addedFilesCount() + manifest.existingFilesCount())
                * Math.max(0, ListedStatistics.mostAddedBytes(table.schema()) - had);
    }

    /** The releases that named no schema could not partition a table anew. */
    private static boolean isTruncated(TableDefinition table) {
        return table.partitionings().getFirst().terms().stream()
                .anyMatch(term -> term.transform().startsWith("truncate"));
    }

    private static boolean hasDecimals(TableDefinition table) {
        return ListedStatistics.mostAddedBytes(table.schema()) > 0;
    }
}
