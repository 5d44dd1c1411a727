package io.tidewater.lake.maintenance;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.lake.iceberg.DisputedPartitions;
import io.tidewater.lake.iceberg.FieldChange;
import io.tidewater.lake.iceberg.FileSchemas;
import io.tidewater.lake.iceberg.ListedStatistics;
import io.tidewater.lake.iceberg.Manifest;
import java.util.List;
import java.util.Locale;

/** The manifests that stock readers misread, or whose files they do. Pure. */
public final class StaleManifests {
    private StaleManifests() {}

    /** A manifest lists bounds as the schema that it was written in needs them, which will not do once a column is widened. */
    public static List<Manifest> among(List<Manifest> manifests, TableDefinition table) {
        int widened = FieldChange.lastIn(table, FieldChange::isWidening);
        // A manifest that names no schema may lack a decimal's bounds, or list a partition that wrapped round.
        int needed = widened > 0 || hasDecimals(table) || isTruncated(table) ? widened : Manifest.UNNAMED_SCHEMA;
        return manifests.stream()
                .filter(manifest -> manifest.schemaId() < needed || DisputedPartitions.listsNull(manifest))
                .toList();
    }

    static List<Manifest> withOutdatedFiles(List<Manifest> manifests, TableDefinition table) {
        int needed = FileSchemas.oldestThatServes(table);
        return manifests.stream()
                .filter(manifest -> FileSchemas.idIn(manifest.path()) < needed)
                .toList();
    }

    /** Whether a version from an earlier release may have either kind. It takes one look at each column. */
    public static boolean mayBeInherited(TableDefinition table) {
        return table.schemaId() > 0
                || !table.partitionBy().isEmpty()
                || hasDecimals(table)
                || FileSchemas.wereMiswritten(table.schema().fields());
    }

    /** The most that the manifest gains if it is written again, in bounds for decimals that it has none for. */
    static long growthOf(Manifest manifest, TableDefinition table) {
        int own = manifest.schemaId();
        if (own == table.schemaId()) {
            return 0;
        }
        long had = own == Manifest.UNNAMED_SCHEMA
                ? 0
                : ListedStatistics.mostAddedBytes(table.schemas().get(own));
        return manifest.files() * (ListedStatistics.mostAddedBytes(table.schema()) - had);
    }

    private static boolean isTruncated(TableDefinition table) {
        return table.partitionBy().stream()
                .anyMatch(term -> term.toLowerCase(Locale.ROOT).contains("truncate"));
    }

    private static boolean hasDecimals(TableDefinition table) {
        return ListedStatistics.mostAddedBytes(table.schema()) > 0;
    }
}
