package io.tidewater.api.table;

import org.jspecify.annotations.Nullable;

/**
 * What an admin has decided for a namespace, which need not have any table yet.
 *
 * @param revision how often they have changed, so that a late copy of one change cannot undo the next
 */
public record NamespaceRules(
        String namespace, int revision, @Nullable RateLimit limit) {

    public NamespaceRules {
        TableName.requireNamespace(namespace);
    }

    public static NamespaceRules none(String namespace) {
        return new NamespaceRules(namespace, 0, null);
    }

    public NamespaceRules withRevision(int other) {
        return new NamespaceRules(namespace, other, limit);
    }

    public NamespaceRules withLimit(@Nullable RateLimit other) {
        return new NamespaceRules(namespace, revision, other);
    }
}
