package io.tidewater.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.store.ThrottledException;
import java.io.IOException;
import java.net.URI;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * PUTs and GETs, which are nearly all of a node's requests. They use the SDK's endpoint rules, credentials and signer
 * directly, because {@code S3Client}'s general pipeline and HTTP clients cost several times the CPU.
 */
final class ObjectRequests {
    private static final AwsV4HttpSigner SIGNER = AwsV4HttpSigner.create();
    private static final byte[] NO_BODY = {};
    private static final Pattern ERROR_CODE = Pattern.compile("<Code>([^<]*)<");
    private static final Pattern ERROR_MESSAGE = Pattern.compile("<Message>([^<]*)<");

    private final S3Endpoint endpoint;
    private final String region;
    /** A request for the key of the store's prefix itself. */
    private final SdkHttpRequest root;

    private record Answer(int status, byte[] body) {
        String find(Pattern element) {
            Matcher found = element.matcher(new String(body, UTF_8));
            return found.find() ? found.group(1) : "";
        }

        /** Gives the body if the status is the one hoped for. */
        byte[] expect(int success) throws IOException {
            if (status == 503 || status == 429) {
                throw new ThrottledException();
            }
            if (status != success) {
                throw new IOException("HTTP %d %s: %s".formatted(status, find(ERROR_CODE), find(ERROR_MESSAGE)));
            }
            return body;
        }

        /** A missing bucket is a 404 too, and must not read as the end of a log. */
        Optional<byte[]> unlessMissing(int success) throws IOException {
            return status == 404 && find(ERROR_CODE).equals("NoSuchKey")
                    ? Optional.empty()
                    : Optional.of(expect(success));
        }
    }

    private interface Reading<T> {
        T read(Answer answer) throws IOException;
    }

    ObjectRequests(S3Endpoint endpoint, StoreUrl url) {
        this.endpoint = endpoint;
        this.region = endpoint.region();
        // The SDK chooses the host, and path style or not, but only for a key that is not empty.
        String sample = endpoint.client()
                .utilities()
                .getUrl(object -> object.bucket(url.bucket()).key(url.prefix() + "k"))
                .toString();
        this.root = SdkHttpRequest.builder()
                .method(SdkHttpMethod.GET)
                .uri(URI.create(sample.substring(0, sample.length() - 1)))
                .build();
    }

    CompletableFuture<Void> put(String key, byte[] bytes) {
        var sent = send(() -> putting(key, bytes), bytes, answer -> answer.expect(200));
        return cancelling(sent, sent.thenAccept(_ -> {}));
    }

    CompletableFuture<Boolean> putIfAbsent(String key, byte[] bytes) {
        return send(() -> putting(key, bytes).putHeader("If-None-Match", "*"), bytes, answer -> {
            if (answer.status() == 412) {
                return false;
            }
            answer.expect(200);
            return true;
        });
    }

    CompletableFuture<Optional<byte[]>> get(String key) {
        return send(() -> request(key), NO_BODY, answer -> answer.unlessMissing(200));
    }

    CompletableFuture<Optional<byte[]>> getRange(String key, long offset, int length) {
        String range = "bytes=" + offset + "-" + (offset + length - 1);
        return send(() -> request(key).putHeader("Range", range), NO_BODY, answer -> {
            if (answer.status() == 416) {
                return Optional.of(NO_BODY);
            }
            // A 200 is the whole object, which some stores send for a range that covers it.
            boolean whole = answer.status() == 200 && offset == 0 && answer.body().length <= length;
            return answer.unlessMissing(whole ? 200 : 206);
        });
    }

    private SdkHttpRequest.Builder request(String key) {
        return root.toBuilder().encodedPath(root.encodedPath() + SdkHttpUtils.urlEncodeIgnoreSlashes(key));
    }

    private SdkHttpRequest.Builder putting(String key, byte[] body) {
        return request(key)
                .method(SdkHttpMethod.PUT)
                .putHeader("Content-Type", "application/octet-stream")
                .putHeader("Content-Length", Integer.toString(body.length));
    }

    private <T> CompletableFuture<T> send(Supplier<SdkHttpRequest.Builder> request, byte[] body, Reading<T> reading) {
        CompletableFuture<ObjectTransport.Response> sent;
        try {
            sent = endpoint.objects().send(sign(request.get().build()), body);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
        var outcome = new CompletableFuture<T>();
        sent.whenComplete((response, failure) -> {
            if (failure != null) {
                outcome.completeExceptionally(failure);
                return;
            }
            try {
                outcome.complete(reading.read(new Answer(response.status(), response.body())));
            } catch (IOException | RuntimeException e) {
                outcome.completeExceptionally(e);
            }
        });
        return cancelling(sent, outcome);
    }

    private static <T> CompletableFuture<T> cancelling(CompletableFuture<?> source, CompletableFuture<T> derived) {
        derived.whenComplete((_, _) -> source.cancel(false));
        return derived;
    }

    /** The body goes unsigned and so unhashed: TLS guards it on its way, and our objects carry checksums. */
    private SdkHttpRequest sign(SdkHttpRequest request) {
        return SIGNER.sign(signing -> signing.identity(endpoint.credentials().resolveCredentials())
                        .request(request)
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false))
                .request();
    }
}
