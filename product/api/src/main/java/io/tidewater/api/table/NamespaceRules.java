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
 */
public record NamespaceRules(
        String namespace,
        int revision,
        @Nullable RateLimit limit,
        @Nullable ByName retention) implements Rules {

    /** In the order of {@link #each}. */
    public enum Rule {
        LIMIT,
        RETENTION
    }

    public NamespaceRules {
        TableName.requireNamespace(namespace);
    }

    public static NamespaceRules none(String namespace) {
        return new NamespaceRules(namespace, 0, null, null);
    }

    @Override
    public List<?> each() {
        return Arrays.asList(limit, retention);
    }

    @Override
    public NamespaceRules withRevision(int other) {
        return new NamespaceRules(namespace, other, limit, retention);
    }

    public NamespaceRules withRetention(@Nullable ByName other) {
        return new NamespaceRules(namespace, revision, limit, other);
    }

    public NamespaceRules withLimit(@Nullable RateLimit other) {
        return new NamespaceRules(namespace, revision, other, retention);
    }
}
