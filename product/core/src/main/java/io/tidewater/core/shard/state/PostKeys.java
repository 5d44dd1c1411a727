package io.tidewater.core.shard.state;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.SavedDigest;
import io.tidewater.core.format.record.SavedKey;
import io.tidewater.core.format.snapshot.StreamEntry;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one tablet's recent posts, and the checks that make each post count once. A key goes only by a record, once its
 * time is up, and never to make room (journal/decisions/server/a-plain-post.md).
 */
public final class PostKeys {
    /** Part of the format, since it decides which logged posts the quota refuses. */
    private static final int BYTES_EACH = 128;

    private final TreeMap<Long, List<SavedKey>> byExpiry = new TreeMap<>();
    private Map<UUID, SavedKey> byHash = Map.of();

    PostKeys(List<SavedKey> saved) {
        saved.forEach(this::addIfNew);
    }

    public int size() {
        return byHash.size();
    }

    /** About how much memory they take. */
    long sizeBytes() {
        return (long) BYTES_EACH * size();
    }

    /** A copy, in the order in which they expire. */
    public List<SavedKey> entries() {
        var all = new ArrayList<SavedKey>(size());
        byExpiry.values().forEach(all::addAll);
        return Collections.unmodifiableList(all);
    }

    public boolean anyExpiredAt(long millis) {
        return byExpiry.floorKey(millis) != null;
    }

    void forgetThrough(long millis) {
        Map<Long, List<SavedKey>> expired = byExpiry.headMap(millis, true);
        expired.values().forEach(keys -> keys.forEach(key -> byHash.remove(hashOf(key))));
        expired.clear();
        // A hash map never shrinks.
        byHash = byHash.isEmpty() ? Map.of() : byHash;
    }

    /** For a tablet that lacks some of the rows which these keys stand for. */
    void doubtAll() {
        byExpiry.values().forEach(keys -> keys.replaceAll(SavedKey::doubted));
        entries().forEach(key -> byHash.put(hashOf(key), key));
    }

    void addIfNew(SavedKey key) {
        byHash = byHash.isEmpty() ? new HashMap<>() : byHash;
        if (byHash.putIfAbsent(hashOf(key), key) == null) {
            byExpiry.computeIfAbsent(key.untilMillis(), _ -> new ArrayList<>()).add(key);
        }
    }

    /** What is remembered of the post with this name. */
    public @Nullable SavedKey find(String name) {
        return byHash.get(hashOf(name));
    }

    /**
     * Remembers a new post, whose rows must then be stored. For a repeat or a refusal it gives the outcome instead. A post in
     * an earlier schema is never stored, so a repeat can safely come in the one that its key's digest was worked out in.
     */
    Optional<Outcome> take(LogRecord.Append post, Tablet tablet, long quota) {
        TableDefinition table = tablet.definition();
        SavedKey key = keyOf(post);
        SavedKey known = byHash.get(hashOf(key));
        if (known != null && !known.inDoubt() && known.digest() == key.digest()) {
            return Optional.of(Outcome.DONE);
        }
        Optional<Outcome.Refused> obstacle = post.schemaId() < table.schemaId()
                ? refuse(ErrorCode.SCHEMA_CONFLICT, "the columns of " + table.name() + " have changed meanwhile")
                : refusalForNewRows(known, tablet, quota);
        if (obstacle.isEmpty()) {
            addIfNew(key);
        }
        return obstacle.map(Outcome.class::cast);
    }

    /** Why a post that is no repeat cannot be stored, if it cannot. {@code known} is what its key stands for. */
    public Optional<Outcome.Refused> refusalForNewRows(@Nullable SavedKey known, Tablet tablet, long quota) {
        TableDefinition table = tablet.definition();
        if (known != null) {
            return refuse(ErrorCode.KEY_REUSED, table.name() + whyUsed(known));
        }
        if (size() >= Limits.MAX_KEYS_PER_TABLET || sizeBytes() >= quota) {
            return refuse(
                    ErrorCode.TOO_MANY_KEYS,
                    tablet + " remembers " + size() + " recent posts, "
                            + (size() >= Limits.MAX_KEYS_PER_TABLET
                                    ? "which is the limit for a tablet"
                                    : "and its node has no room for more")
                            + ", so this one was not stored. Send it again when some have expired (key-retention),"
                            + " and put more rows in each request");
        }
        Optional<String> standIn = tablet.streams().standIn().map(StreamEntry::name);
        if (standIn.isPresent()) {
            return refuse(
                    ErrorCode.STREAM_FENCED,
                    "posts to " + table.name() + " were stopped by accept-loss, because it may hold rows whose keys"
                            + " it no longer knows. Find out which rows are there, run `tidewater stream delete "
                            + table.name() + " " + standIn.get() + "`, and post only the others");
        }
        return Optional.empty();
    }

    private static String whyUsed(SavedKey known) {
        if (known.hasSchema()) {
            return " already has other rows under this Idempotency-Key, so these were not stored. Give each new request a new key";
        }
        return known.inDoubt()
                ? " has lost rows since this Idempotency-Key was used. Find out whether these are among them, and if so post them under a new key"
                : " was restored with rows under this Idempotency-Key, from before its columns changed, and cannot tell whether these are the same."
                        + " If this is a repeat, its rows are stored: do not send them under a new key";
    }

    /** Rows of nulls add nothing to a batch's digest, so their count goes into its high half. */
    private static SavedKey keyOf(LogRecord.Append post) {
        UUID hash = hashOf(post.stream());
        SavedDigest digest = post.digest();
        return new SavedKey(
                hash.getMostSignificantBits(),
                hash.getLeastSignificantBits(),
                Objects.requireNonNull(post.keyUntilMillis()),
                post.schemaId(),
                (digest == null ? 0 : digest.all()) + ((long) post.rows() << Integer.SIZE));
    }

    private static UUID hashOf(String name) {
        try {
            ByteBuffer hash =
                    ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(name.getBytes(StandardCharsets.UTF_8)));
            return new UUID(hash.getLong(), hash.getLong());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static UUID hashOf(SavedKey key) {
        return new UUID(key.high(), key.low());
    }

    private static Optional<Outcome.Refused> refuse(ErrorCode code, String why) {
        return Optional.of(new Outcome.Refused(code, why));
    }
}
