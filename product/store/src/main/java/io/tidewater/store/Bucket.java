package io.tidewater.store;

import io.tidewater.api.bytes.Body;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Single requests to an object store, without retries. Keys are relative to the store's prefix. A failed write may
 * have been stored, or may be stored later. Thread-safe; futures complete on any thread, or never. Cancelling
 * one abandons its request. A request that the store throttles fails with {@link ThrottledException}. A future
 * that is a {@link Transfer} is waited for as long as its bytes move.
 */
public interface Bucket {
    CompletableFuture<Void> put(String key, byte[] bytes);

    /** The same for a body whose memory may be used again. An attempt that meets a released body fails. */
    default CompletableFuture<Void> put(String key, Body body) {
        try {
            return put(key, body.toArray());
        } catch (IllegalStateException released) {
            return CompletableFuture.failedFuture(released);
        }
    }

    /** A put of a heartbeat, which must not wait behind uploads. */
    default CompletableFuture<Void> overwrite(String key, byte[] bytes) {
        return put(key, bytes);
    }

    /** False when the store answers that the key exists. A conflict between two writes is a failure like any other. */
    CompletableFuture<Boolean> putIfAbsent(String key, byte[] bytes);

    /**
     * The same with a slow body, for testing a store. {@code pause} is called before the last byte, which is sent when its
     * future completes. A bucket that sends no bodies never calls it.
     */
    default CompletableFuture<Boolean> putIfAbsentSlowly(
            String key, byte[] bytes, Supplier<CompletableFuture<?>> pause) {
        return putIfAbsent(key, bytes);
    }

    CompletableFuture<Optional<byte[]>> get(String key);

    /** Fewer bytes, or none, when the object ends early. */
    CompletableFuture<Optional<byte[]>> getRange(String key, long offset, int length);

    /** One page of the keys under {@code prefix} that sort after {@code startAfter}, which may be empty. */
    CompletableFuture<Page> list(String prefix, String startAfter);

    /** Deletes up to 1,000 keys. Missing keys are no error. */
    CompletableFuture<Void> delete(List<String> keys);

    /** The time now by the clock of the bucket with this prefix, if its last answer to a listing had a date. */
    default Optional<StoreTime> storeTime(String prefix) {
        return Optional.empty();
    }

    /** Whether the sockets have lately been unable to send uploads as fast as they came. */
    default boolean isLinkFull() {
        return false;
    }

    /** What this cloud calls the permissions that requests need. */
    default Rights rights() {
        return Rights.S3;
    }

    /** Why Tidewater cannot use a bucket of this kind, in words that follow its URL. It writes nothing. */
    default CompletableFuture<Optional<String>> unsupportedKind() {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** The URL under which outside readers find the key. */
    String locationOf(String key);

    /** Keys of one bucket share a rate limit. */
    default Buckets buckets() {
        return new Buckets(1, Striping.NONE);
    }

    /**
     * Among many delete markers S3 cuts pages off before their first key, so a page with more after it may be empty.
     *
     * @param next asks for the page after this one, as often as it is called. Null on the last page
     */
    record Page(List<String> keys, @Nullable Supplier<CompletableFuture<Page>> next) {}
}
