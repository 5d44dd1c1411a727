package io.tidewater.store;

import io.tidewater.api.bytes.Body;
import io.tidewater.api.error.TidewaterException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The store as the protocol uses it: each operation retries and hedges, and fails with a {@link TidewaterException}
 * only after trying for some tens of seconds. A failed write may have been stored, or may be stored later.
 * So may a {@link #create} or an {@link #upload} that was cancelled, which ends its attempts. Cancelling a {@link #get} or a
 * {@link #getRange} ends them too.
 * Thread-safe; futures complete on any thread.
 */
public interface ObjectStore {
    /**
     * Stores the bytes if the key is free, ahead of any uploads. Gives nothing when the key now holds these bytes,
     * whichever attempt put them there, and otherwise the rival bytes that it holds.
     */
    CompletableFuture<Optional<byte[]>> create(String key, byte[] bytes);

    /** Stores an object under a key that only ever gets these bytes. Uploads queue by their due time. */
    CompletableFuture<Void> upload(String key, byte[] bytes, Due due);

    /** The same for a body, which the caller may {@linkplain Body#release release} as soon as the result completes. */
    default CompletableFuture<Void> upload(String key, Body body, Due due) {
        return upload(key, body.toArray(), due);
    }

    /** The same, for an object that nobody waits for. */
    CompletableFuture<Void> upload(String key, byte[] bytes);

    /** Replaces an object in one attempt, because the caller will soon have newer bytes. */
    CompletableFuture<Void> overwrite(String key, byte[] bytes);

    /** The object, or nothing if it does not exist. */
    CompletableFuture<Optional<byte[]>> find(String key);

    /** An object that must exist: a missing one fails with a {@link MissingObjectException}. */
    CompletableFuture<byte[]> get(String key);

    /** Exactly these bytes of an object that must exist. */
    CompletableFuture<byte[]> getRange(String key, long offset, int length);

    /** In order, up to {@code limit} keys under {@code prefix} that sort after {@code startAfter}, which may be empty. */
    CompletableFuture<List<String>> list(String prefix, String startAfter, int limit);

    default CompletableFuture<List<String>> list(String prefix) {
        return list(prefix, "", Integer.MAX_VALUE);
    }

    /** Up to {@code length} bytes of the object, if it exists. It skips the queue, for a log write that waits. */
    CompletableFuture<Optional<byte[]>> peek(String key, long offset, int length);

    /** The first key that {@link #list} would give. It skips the queue, for a log write that waits. */
    CompletableFuture<Optional<String>> peekAfter(String prefix, String startAfter);

    /** Deletes any number of keys. Missing keys are no error. */
    CompletableFuture<Void> delete(List<String> keys);

    /** The time now by the clock of the bucket with this prefix, if its last answer to a listing had a date. */
    default Optional<StoreTime> storeTime(String prefix) {
        return Optional.empty();
    }

    /** The URL under which outside readers find the key. */
    String locationOf(String key);

    Buckets buckets();

    /** For each bucket, in order: how long its writes, or its reads, have failed or waited without one success. */
    List<Duration> silences();

    /**
     * How long a small write to that bucket has taken over the last two seconds or so, counting retries and writes that are
     * still under way. Nothing if there has been none for ten seconds: a {@link #probe} then finds out.
     */
    default Optional<Duration> writeDelay(int stripe) {
        return Optional.empty();
    }

    /** How long every bucket has been silent to requests of every kind. */
    Duration unreachableFor();

    /** Succeeds if that bucket takes one write and answers one read. */
    CompletableFuture<Void> probe(int stripe);

    /** The key that this process writes when it probes that bucket. Whatever it holds means nothing. */
    default String probeKey(int stripe) {
        return Striping.PROBES + stripe;
    }

    /** The request that has failed for longest, of those that were repeated since the last call. */
    default Optional<Refusal> takeRefusal() {
        return Optional.empty();
    }

    /** Whether uploads are queuing for the link to the store, so that each byte less would make them quicker. */
    default boolean isLinkFull() {
        return false;
    }

    /** Whether the store has told a request to slow down in the last few seconds. */
    boolean isThrottling();
}
