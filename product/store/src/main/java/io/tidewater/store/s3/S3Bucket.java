package io.tidewater.store.s3;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static io.tidewater.store.s3.Answer.NO_BODY;
import static io.tidewater.store.s3.Answer.text;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.tidewater.store.Bucket;
import io.tidewater.store.ThrottledException;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;
import software.amazon.awssdk.utils.Md5Utils;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * S3's requests and the meaning of their answers. They use the SDK's endpoint rules and credentials directly,
 * because {@code S3Client}'s general pipeline and HTTP clients cost several times the CPU. Objects go up in one PUT, which
 * S3 allows up to 5 GB.
 */
final class S3Bucket implements Bucket {
    private final StoreUrl url;
    private final Signer signer;
    private final ObjectTransport.Host host;
    private final String authority;

    /** Encoded, and ending with a slash. */
    private final String root;

    private interface Reading<T> {
        T read(Answer answer) throws IOException;
    }

    S3Bucket(S3Endpoint endpoint, StoreUrl url, Signer signer, ObjectTransport transport) {
        URI bucket = endpoint.urlOf(url.bucket());
        this.url = url;
        this.signer = signer;
        this.host = transport.hostOf(bucket);
        boolean usualPort = SdkHttpUtils.isUsingStandardPort(bucket.getScheme(), bucket.getPort());
        this.authority = usualPort ? bucket.getHost() : bucket.getRawAuthority();
        this.root = bucket.getRawPath();
    }

    @Override
    public CompletableFuture<Void> put(String key, byte[] bytes) {
        return read(host.sendInBulk(key, () -> object(PUT, key, putting(bytes)), bytes), S3Bucket::stored);
    }

    @Override
    public CompletableFuture<Void> overwrite(String key, byte[] bytes) {
        return read(host.sendPromptly(() -> object(PUT, key, putting(bytes)), bytes), S3Bucket::stored);
    }

    @Override
    public CompletableFuture<Boolean> putIfAbsent(String key, byte[] bytes) {
        Supplier<HttpRequest> request = () -> object(PUT, key, with("if-none-match", "*", putting(bytes)));
        return read(host.sendPromptly(request, bytes), answer -> {
            if (answer.status() == 412) {
                return false;
            }
            answer.expect(200);
            return true;
        });
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key) {
        return read(host.sendPromptly(() -> object(GET, key, headers()), NO_BODY), answer -> answer.unlessMissing(200));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> getRange(String key, long offset, int length) {
        String range = "bytes=" + offset + "-" + (offset + length - 1);
        Supplier<HttpRequest> request = () -> object(GET, key, with("range", range, headers()));
        return read(host.sendInBulk(range, request, NO_BODY), answer -> {
            if (answer.status() == 416) {
                return Optional.of(NO_BODY);
            }
            // A 200 is the whole object, which some stores send for a range that covers it.
            boolean whole = answer.status() == 200 && offset == 0 && answer.body().length <= length;
            return answer.unlessMissing(whole ? 200 : 206);
        });
    }

    @Override
    public CompletableFuture<Page> list(String prefix, String startAfter) {
        return list(prefix, "start-after", startAfter.isEmpty() ? "" : url.prefix() + startAfter);
    }

    private CompletableFuture<Page> list(String prefix, String parameter, String position) {
        var query = new TreeMap<>(Map.of("list-type", "2", "prefix", url.prefix() + prefix));
        if (!position.isEmpty()) {
            query.put(parameter, position);
        }
        Supplier<HttpRequest> request = () -> bucket(GET, query, headers());
        return read(host.sendInBulk(prefix, request, NO_BODY), answer -> {
            XmlElement page = answer.expectXml("ListBucketResult");
            String truncated = text(page, "IsTruncated");
            String token = text(page, "NextContinuationToken");
            // A taker that took such a page for the last would miss a newer snapshot (rule R4).
            if (!truncated.equals("false") && (!truncated.equals("true") || token.isEmpty())) {
                throw new IOException("the store's listing does not say where it ends");
            }
            List<String> keys = page.getElementsByName("Contents").stream()
                    .map(object -> text(object, "Key").substring(url.prefix().length()))
                    .toList();
            return new Page(keys, truncated.equals("true") ? () -> list(prefix, "continuation-token", token) : null);
        });
    }

    @Override
    @SuppressWarnings("NullAway") // Void has no other value.
    public CompletableFuture<Void> delete(List<String> keys) {
        byte[] body = keys.stream()
                .map(key -> (url.prefix() + key)
                        .replace("&", "&amp;")
                        .replace("<", "&lt;")
                        .replace(">", "&gt;"))
                .map(key -> "<Object><Key>" + key + "</Key></Object>")
                .collect(joining(
                        "",
                        "<Delete xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">",
                        "<Quiet>true</Quiet></Delete>"))
                .getBytes(UTF_8);
        // DeleteObjects needs a checksum, and Content-MD5 is the one that every store accepts.
        Supplier<HttpRequest> request = () -> bucket(
                POST,
                new TreeMap<>(Map.of("delete", "")),
                with("content-md5", Md5Utils.md5AsBase64(body), carrying("application/xml", body)));
        return read(host.sendInBulk("", request, body), answer -> {
            // The status is 200 even when single keys fail.
            for (XmlElement error : answer.expectXml("DeleteResult").getElementsByName("Error")) {
                String code = text(error, "Code");
                if (code.equals("SlowDown")) {
                    throw new ThrottledException();
                }
                if (!code.equals("NoSuchKey")) {
                    throw new IOException("%s for %s: %s".formatted(code, text(error, "Key"), text(error, "Message")));
                }
            }
            return null;
        });
    }

    @Override
    public String locationOf(String key) {
        return url.locationOf(key);
    }

    private HttpRequest bucket(HttpMethod method, SortedMap<String, String> query, SortedMap<String, String> headers) {
        String encoded = query.entrySet().stream()
                .map(parameter -> parameter.getKey() + "=" + SigningKey.encode(parameter.getValue()))
                .collect(joining("&"));
        return signer.sign(method, root.length() > 1 ? root.substring(0, root.length() - 1) : root, encoded, headers);
    }

    private HttpRequest object(HttpMethod method, String key, SortedMap<String, String> headers) {
        return signer.sign(method, root + SigningKey.encodePath(url.prefix() + key), "", headers);
    }

    /** With the checksum, the store refuses a damaged body instead of acknowledging it. Object Lock demands one. */
    private SortedMap<String, String> putting(byte[] body) {
        var checksum = new CRC32C();
        checksum.update(body);
        byte[] sum = ByteBuffer.allocate(Integer.BYTES)
                .putInt((int) checksum.getValue())
                .array();
        return with(
                "x-amz-checksum-crc32c",
                Base64.getEncoder().encodeToString(sum),
                carrying("application/octet-stream", body));
    }

    private SortedMap<String, String> carrying(String type, byte[] body) {
        return with("content-type", type, with("content-length", Integer.toString(body.length), headers()));
    }

    private SortedMap<String, String> headers() {
        return with("host", authority, new TreeMap<>());
    }

    private static SortedMap<String, String> with(String name, String value, SortedMap<String, String> headers) {
        headers.put(name, value);
        return headers;
    }

    @SuppressWarnings("NullAway") // Void has no other value.
    private static Void stored(Answer answer) throws IOException {
        answer.expect(200);
        return null;
    }

    private static <T> CompletableFuture<T> read(CompletableFuture<Answer> sent, Reading<T> reading) {
        var outcome = new CompletableFuture<T>();
        sent.whenComplete((answer, failure) -> {
            try {
                if (failure == null) {
                    outcome.complete(reading.read(answer));
                } else {
                    outcome.completeExceptionally(failure);
                }
            } catch (IOException | RuntimeException e) {
                outcome.completeExceptionally(e);
            }
        });
        outcome.whenComplete((_, _) -> sent.cancel(false));
        return outcome;
    }
}
