package io.tidewater.core.format.backup;

import org.jspecify.annotations.Nullable;

/**
 * The beginning or the end of one run of a backup or a restore.
 *
 * @param id random, so that no two runs store the same bytes
 * @param from the URL that it reads
 * @param result present at the end
 */
public record RunEntry(
        String id,
        long beganAtMillis,
        String from,
        Provenance source,
        @Nullable RunResult result) {}
