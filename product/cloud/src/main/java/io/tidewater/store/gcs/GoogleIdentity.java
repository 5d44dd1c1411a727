package io.tidewater.store.gcs;

import io.tidewater.store.http.BearerTokens;
import io.tidewater.store.http.FreshCredentials;
import java.time.Instant;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Who a process is to Google.
 *
 * @param urlSigner present if it holds a service account's private key. Any other way to sign costs a request for each URL
 */
record GoogleIdentity(BearerTokens tokens, Optional<UrlSigner> urlSigner) {
    /** @param rsa signs bytes with SHA-256 and the account's private key */
    record UrlSigner(String account, UnaryOperator<byte[]> rsa) {}

    /** One that is never renewed. */
    static GoogleIdentity ofToken(String token) {
        return new GoogleIdentity(
                new BearerTokens(() -> new BearerTokens.Token(token, Instant.MAX), FreshCredentials.USUAL_INTERVAL),
                Optional.empty());
    }
}
