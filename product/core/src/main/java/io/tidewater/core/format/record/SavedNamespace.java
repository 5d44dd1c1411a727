package io.tidewater.core.format.record;

import io.tidewater.api.table.NamespaceRules;
import io.tidewater.api.table.RateLimit;
import io.tidewater.api.table.Retention;
import io.tidewater.core.format.Since;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@link NamespaceRules} as they are stored.
 *
 * @param spreading the shard at position 0 has yet to give them to every other
 */
public record SavedNamespace(
        String name,
        int revision,
        @Nullable Long rowsPerSecond,
        @Nullable Long bytesPerSecond,
        boolean spreading,
        @Nullable DefaultRetention retention,
        @Since(5) @Nullable Boolean mixedCase,
        @Since(5) @Nullable Boolean publishesEveryMerge) {

    public record DefaultRetention(String column, long keepMillis) {}

    public static SavedNamespace of(NamespaceRules rules, boolean spreading) {
        RateLimit limit = rules.limit();
        return new SavedNamespace(
                rules.namespace(),
                rules.revision(),
                limit == null ? null : limit.rowsPerSecond(),
                limit == null ? null : limit.bytesPerSecond(),
                spreading,
                rules.retention() == null
                        ? null
                        : new DefaultRetention(
                                rules.retention().column(), rules.retention().keepMillis()),
                rules.mixedCase(),
                rules.publishesEveryMerge());
    }

    /** The newest of each namespace, among those of any shards, for a state that every shard starts from. */
    public static List<SavedNamespace> newestOf(Stream<SavedNamespace> all) {
        return all
                .collect(Collectors.toMap(
                        SavedNamespace::name,
                        each -> each,
                        (one, other) -> other.replaces(one) ? other : one,
                        TreeMap::new))
                .values()
                .stream()
                .map(newest -> of(newest.restore(), false))
                .toList();
    }

    public NamespaceRules restore() {
        return new NamespaceRules(
                name,
                revision,
                rowsPerSecond == null && bytesPerSecond == null ? null : new RateLimit(rowsPerSecond, bytesPerSecond),
                retention == null ? null : new Retention.ByName(retention.column, retention.keepMillis),
                mixedCase,
                publishesEveryMerge);
    }

    public SavedNamespace withoutRetention() {
        return retention == null ? this : of(restore().withRetention(null).withRevision(revision + 1), spreading);
    }

    public boolean replaces(SavedNamespace old) {
        return revision > old.revision || (!spreading && restore().equals(old.restore()));
    }
}
