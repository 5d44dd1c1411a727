package io.tidewater.api.transaction;

import org.jspecify.annotations.Nullable;

/**
 * What a table remembers under one transaction name.
 *
 * @param token that of the name's holder, or 0 if it has none
 * @param commits the number of the last commit, or 0
 * @param rows those of all its commits
 */
public record TransactionState(
        String name,
        long token,
        long commits,
        long rows,
        @Nullable String cursor) {}
