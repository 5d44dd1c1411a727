package io.tidewater.core.shard.state;

import io.tidewater.core.format.snapshot.SavedTablet.FormerWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;

/**
 * The opens of one tablet whose writers have since been replaced or deleted. A late copy of one would otherwise look
 * like a new writer, and fence the present one.
 */
final class FormerWriters {
    /** Far longer than a client repeats a call. Forgetting one too soon could fence a writer, and never lose a row. */
    private static final long REMEMBERED_MILLIS = Duration.ofHours(1).toMillis();

    private static final int KEPT_AT_ANY_AGE = 16;
    private static final int MOST_BEYOND_TWO_A_STREAM = 128;
    private static final int BYTES_EACH = 80;

    private final LinkedHashMap<Long, FormerWriter> oldestFirst = new LinkedHashMap<>();

    FormerWriters(List<FormerWriter> saved) {
        saved.forEach(former -> oldestFirst.put(former.fingerprint(), former));
    }

    List<FormerWriter> saved() {
        return List.copyOf(oldestFirst.values());
    }

    long sizeBytes() {
        return (long) BYTES_EACH * oldestFirst.size();
    }

    boolean include(String stream, String writer) {
        return !oldestFirst.isEmpty() && oldestFirst.containsKey(fingerprint(stream, writer));
    }

    /** Remembers an open, in a tablet that has this many streams. */
    void add(String stream, String writer, long atMillis, int streams) {
        var former = new FormerWriter(fingerprint(stream, writer), atMillis);
        oldestFirst.putLast(former.fingerprint(), former);
        while (oldestFirst.size() > 2 * streams + MOST_BEYOND_TWO_A_STREAM
                || (oldestFirst.size() > KEPT_AT_ANY_AGE
                        && atMillis - oldestFirst.firstEntry().getValue().endedAtMillis() > REMEMBERED_MILLIS)) {
            oldestFirst.pollFirstEntry();
        }
    }

    private static long fingerprint(String stream, String writer) {
        return UUID.nameUUIDFromBytes((stream + '\0' + writer).getBytes(StandardCharsets.UTF_8))
                .getMostSignificantBits();
    }
}
