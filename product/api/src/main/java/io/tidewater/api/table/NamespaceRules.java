package io.tidewater.api.table;

import io.tidewater.api.table.Retention.ByName;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an admin has decided for a namespace, which need not have any table yet.
 *
 * @param revision how often they have changed, so that a late copy of one change cannot undo the next
 * @param retention only a default: a new table that has that column is given it, and no other table is affected
 * @param mixedCase set by the cluster, for good, once any table's full name has had a capital letter in some spelling of this
 *     namespace. Only the spelling in lower case has the mark. Absent otherwise
 * @param publishesEveryMerge true or absent. It holds for each table that has no such {@linkplain TableRules rule} of its own
 */
public record NamespaceRules(
        String namespace,
        int revision,
        @Nullable RateLimit limit,
        @Nullable ByName retention,
        @Nullable Boolean mixedCase,
        @Nullable Boolean publishesEveryMerge)
        implements Rules {

    /** In the order of {@link #each}. */
    public enum Rule {
        LIMIT,
        RETENTION,
        MIXED_CASE,
        PUBLISHING
    }

    public NamespaceRules {
        TableName.requireNamespace(namespace);
    }

    public static NamespaceRules none(String namespace) {
        return new NamespaceRules(namespace, 0, null, null, null, null);
    }

    @Override
    public List<?> each() {
        return Arrays.asList(limit, retention, mixedCase, publishesEveryMerge);
    }

    @Override
    public NamespaceRules withRevision(int other) {
        return new NamespaceRules(namespace, other, limit, retention, mixedCase, publishesEveryMerge);
    }

    public NamespaceRules withRetention(@Nullable ByName other) {
        return new NamespaceRules(namespace, revision, limit, other, mixedCase, publishesEveryMerge);
    }

    public NamespaceRules withLimit(@Nullable RateLimit other) {
        return new NamespaceRules(namespace, revision, other, retention, mixedCase, publishesEveryMerge);
    }

    public NamespaceRules withMixedCase() {
        return new NamespaceRules(namespace, revision, limit, retention, true, publishesEveryMerge);
    }

    public NamespaceRules withPublishesEveryMerge(boolean on) {
        return new NamespaceRules(namespace, revision, limit, retention, mixedCase, on ? Boolean.TRUE : null);
    }
}
