package io.tidewater.blob;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.blob.s3.SignatureV4;
import io.tidewater.store.http.Percent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Reads a running blob service's counts and changes its behaviour. Calls block, and throw if they fail. */
public final class BlobAdmin {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final URI endpoint;
    private final @Nullable SignatureV4 signature;

    public BlobAdmin(URI endpoint, @Nullable String secretKey) {
        this.endpoint = endpoint;
        this.signature = secretKey == null ? null : new SignatureV4(secretKey);
    }

    public BlobStats stats() {
        try {
            return AdminRoutes.JSON.readValue(send("GET", "stats", ""), BlobStats.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void setProfile(Profile profile) {
        send("PUT", "profile/", profile.toString());
    }

    /** From now on, requests made with this access key id get no answer. */
    public void cut(String accessKeyId) {
        send("PUT", "cuts/", accessKeyId);
    }

    /** Ends a cut. The connections that it held are closed. */
    public void heal(String accessKeyId) {
        send("DELETE", "cuts/", accessKeyId);
    }

    private byte[] send(String method, String route, String subject) {
        URI uri = endpoint.resolve(AdminRoutes.PREFIX + route + Percent.encode(subject));
        var request = HttpRequest.newBuilder(uri).timeout(TIMEOUT).method(method, HttpRequest.BodyPublishers.noBody());
        if (signature != null) {
            signature
                    .sign(method, uri.getAuthority(), uri.getPath(), Instant.now())
                    .forEach(request::header);
        }
        try (var http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            var response = http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
            if (response.statusCode() >= 300) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        "the blob service refused " + uri + ": " + new String(response.body(), UTF_8));
            }
            return response.body();
        } catch (IOException e) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "no blob service answers at " + endpoint, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "interrupted while calling the blob service", e);
        }
    }
}
