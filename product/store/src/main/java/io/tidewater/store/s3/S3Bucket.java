package io.tidewater.store.s3;

import io.tidewater.store.Bucket;
import io.tidewater.store.ThrottledException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A bucket behind the AWS SDK. Listings and deletes use its blocking client, each on a virtual thread. Cancelling a
 * future closes its connection. Objects go up in one PUT, which S3 allows up to 5 GB.
 */
final class S3Bucket implements Bucket {
    private final S3Client client;
    private final ObjectRequests objects;
    private final StoreUrl url;

    S3Bucket(S3Endpoint endpoint, StoreUrl url) {
        this.client = endpoint.client();
        this.objects = new ObjectRequests(endpoint, url);
        this.url = url;
    }

    @Override
    public CompletableFuture<Void> put(String key, byte[] bytes) {
        return objects.put(key, bytes);
    }

    @Override
    public CompletableFuture<Boolean> putIfAbsent(String key, byte[] bytes) {
        return objects.putIfAbsent(key, bytes);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key) {
        return objects.get(key);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> getRange(String key, long offset, int length) {
        return objects.getRange(key, offset, length);
    }

    @Override
    public CompletableFuture<Page> list(String prefix, String startAfter) {
        var request = ListObjectsV2Request.builder()
                .bucket(url.bucket())
                .prefix(url.prefix() + prefix)
                .startAfter(startAfter.isEmpty() ? null : url.prefix() + startAfter);
        return send(() -> {
            var page = whole(client.listObjectsV2(request.build()));
            // Among many delete markers, S3 can cut a page off before its first key.
            while (page.contents().isEmpty() && page.isTruncated()) {
                page = whole(client.listObjectsV2(
                        request.continuationToken(page.nextContinuationToken()).build()));
            }
            List<String> keys = page.contents().stream()
                    .map(object -> object.key().substring(url.prefix().length()))
                    .toList();
            return new Page(keys, page.isTruncated());
        });
    }

    /**
     * S3 may answer 200 with a body that is no listing, and the SDK reads an empty one as a page without keys. A taker
     * that believed it would miss a newer snapshot (rule R4).
     */
    private static ListObjectsV2Response whole(ListObjectsV2Response page) throws IOException {
        if (page.isTruncated() == null || (page.isTruncated() && page.nextContinuationToken() == null)) {
            throw new IOException("the store's listing does not say where it ends");
        }
        return page;
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        return send(() -> {
            var names = keys.stream()
                    .map(key ->
                            ObjectIdentifier.builder().key(url.prefix() + key).build())
                    .toList();
            var reply = client.deleteObjects(request -> request.bucket(url.bucket())
                    .delete(delete -> delete.objects(names).quiet(true)));
            // The status is 200 even when single keys fail.
            for (S3Error error : reply.errors()) {
                if ("SlowDown".equals(error.code())) {
                    throw new ThrottledException();
                }
                if (!"NoSuchKey".equals(error.code())) {
                    throw new IOException("%s for %s: %s".formatted(error.code(), error.key(), error.message()));
                }
            }
            return null;
        });
    }

    @Override
    public String locationOf(String key) {
        return url.locationOf(key);
    }

    private static <T> CompletableFuture<T> send(Callable<T> request) {
        var reply = new CompletableFuture<T>();
        Thread thread = Thread.startVirtualThread(() -> {
            try {
                reply.complete(request.call());
            } catch (S3Exception e) {
                boolean throttled = e.statusCode() == 503 || e.isThrottlingException();
                reply.completeExceptionally(throttled ? new ThrottledException() : e);
            } catch (Throwable e) {
                reply.completeExceptionally(e);
            }
        });
        reply.whenComplete((_, _) -> {
            if (reply.isCancelled()) {
                thread.interrupt();
            }
        });
        return reply;
    }
}
