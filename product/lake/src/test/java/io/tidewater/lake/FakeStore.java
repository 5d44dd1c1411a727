package io.tidewater.lake;

import io.tidewater.store.Buckets;
import io.tidewater.store.Due;
import io.tidewater.store.MissingObjectException;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.Striping;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** A store that records its reads, can hold their answers back, and refuses all that the lake has no business doing. */
final class FakeStore implements ObjectStore {
    static final String ROOT = "s3://bucket/prefix/";

    final Map<String, byte[]> objects = new HashMap<>();
    final List<String> reads = new ArrayList<>();
    long bytesRead;
    int largestRead;
    CompletableFuture<Void> answers = CompletableFuture.completedFuture(null);

    void forgetReads() {
        reads.clear();
        bytesRead = 0;
    }

    List<String> dataReads() {
        return reads.stream().filter(key -> key.endsWith(".parquet")).distinct().toList();
    }

    @Override
    public CompletableFuture<byte[]> get(String key) {
        return read(key, bytes -> bytes);
    }

    @Override
    public CompletableFuture<byte[]> getRange(String key, long offset, int length) {
        return read(key, bytes -> Arrays.copyOfRange(bytes, (int) offset, (int) offset + length));
    }

    private CompletableFuture<byte[]> read(String key, UnaryOperator<byte[]> part) {
        reads.add(key);
        return answers.thenApply(_ -> {
            if (!objects.containsKey(key)) {
                throw new MissingObjectException(key, key);
            }
            byte[] bytes = part.apply(objects.get(key));
            bytesRead += bytes.length;
            largestRead = Math.max(largestRead, bytes.length);
            return bytes;
        });
    }

    @Override
    public String locationOf(String key) {
        return ROOT + key;
    }

    @Override
    public Buckets buckets() {
        return new Buckets(1, Striping.NONE);
    }

    @Override
    public List<Duration> silences() {
        return List.of(Duration.ZERO);
    }

    @Override
    public Duration unreachableFor() {
        return Duration.ZERO;
    }

    @Override
    public CompletableFuture<Void> probe(int stripe) {
        throw refusal();
    }

    @Override
    public boolean isThrottling() {
        return false;
    }

    @Override
    public CompletableFuture<Optional<byte[]>> create(String key, byte[] bytes) {
        throw refusal();
    }

    @Override
    public CompletableFuture<Void> upload(String key, byte[] bytes, Due due) {
        return upload(key, bytes);
    }

    @Override
    public CompletableFuture<Void> upload(String key, byte[] bytes) {
        throw refusal();
    }

    @Override
    public CompletableFuture<Void> overwrite(String key, byte[] bytes) {
        throw refusal();
    }

    @Override
    public CompletableFuture<Optional<byte[]>> find(String key) {
        throw refusal();
    }

    @Override
    public CompletableFuture<List<String>> list(String prefix, String startAfter, int limit) {
        throw refusal();
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        throw refusal();
    }

    @Override
    public CompletableFuture<Optional<byte[]>> peek(String key, long offset, int length) {
        throw refusal();
    }

    @Override
    public CompletableFuture<Optional<String>> peekAfter(String prefix, String startAfter) {
        throw refusal();
    }

    private static AssertionError refusal() {
        return new AssertionError("the lake only reads objects that must exist");
    }
}
