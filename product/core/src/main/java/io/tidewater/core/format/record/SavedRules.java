package io.tidewater.core.format.record;

import io.tidewater.api.table.PartitionTerm;
import io.tidewater.api.table.Partitioning;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.Sorting;
import io.tidewater.api.table.TableRules;
import io.tidewater.core.format.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@link TableRules} as they are stored. A table that has never had any stores none. */
public record SavedRules(
        int revision,
        List<SavedPartitioning> partitionings,
        boolean writersMayReplace,
        boolean gainsColumns,
        @Nullable SavedRetention retention,
        @Nullable SavedSorting sorting,
        @Since(4) @Nullable String restoring,
        @Since(5) @Nullable Long keepDeletesMillis,
        @Since(5) @Nullable Boolean publishesEveryMerge) {
    public record SavedSortKey(int fieldId, boolean descending) {}

    public record SavedSorting(int id, List<SavedSortKey> keys) {
        static @Nullable SavedSorting of(Sorting now) {
            return now.id() == 0
                    ? null
                    : new SavedSorting(
                            now.id(),
                            now.keys().stream()
                                    .map(key -> new SavedSortKey(key.fieldId(), key.descending()))
                                    .toList());
        }

        static Sorting restore(@Nullable SavedSorting saved) {
            return saved == null
                    ? Sorting.NONE
                    : new Sorting(
                            saved.id,
                            saved.keys.stream()
                                    .map(key -> new Sorting.Key(key.fieldId, key.descending))
                                    .toList());
        }
    }

    public record SavedRetention(int fieldId, long keepMillis) {}

    public record SavedPartitionTerm(int fieldId, String transform) {}

    public record SavedPartitioning(int schemaId, List<SavedPartitionTerm> terms) {
        static SavedPartitioning of(Partitioning each) {
            return new SavedPartitioning(
                    each.schemaId(),
                    each.terms().stream()
                            .map(term -> new SavedPartitionTerm(term.fieldId(), term.transform()))
                            .toList());
        }

        Partitioning restore() {
            return new Partitioning(
                    schemaId,
                    terms.stream()
                            .map(term -> new PartitionTerm(term.fieldId, term.transform))
                            .toList());
        }
    }

    public static @Nullable SavedRules of(TableRules rules) {
        return rules.equals(TableRules.NONE)
                ? null
                : new SavedRules(
                        rules.revision(),
                        rules.partitionings().stream()
                                .map(SavedPartitioning::of)
                                .toList(),
                        rules.writersMayReplace(),
                        rules.gainsColumns(),
                        rules.retention() == null
                                ? null
                                : new SavedRetention(
                                        rules.retention().fieldId(),
                                        rules.retention().keepMillis()),
                        SavedSorting.of(rules.sorting()),
                        rules.restoring(),
                        rules.keepDeletesMillis(),
                        rules.publishesEveryMerge());
    }

    public static TableRules restore(@Nullable SavedRules saved) {
        return saved == null
                ? TableRules.NONE
                : new TableRules(
                        saved.revision,
                        saved.partitionings.stream()
                                .map(SavedPartitioning::restore)
                                .toList(),
                        saved.writersMayReplace,
                        saved.gainsColumns,
                        saved.retention == null
                                ? null
                                : new Retention(saved.retention.fieldId, saved.retention.keepMillis),
                        SavedSorting.restore(saved.sorting),
                        saved.restoring,
                        saved.keepDeletesMillis,
                        saved.publishesEveryMerge);
    }
}
