package io.tidewater.store.gcs;

import com.google.api.client.json.GenericJson;
import com.google.api.client.json.gson.GsonFactory;
import com.google.auth.oauth2.AccessToken;
import com.google.auth.oauth2.GoogleCredentials;
import com.google.auth.oauth2.ServiceAccountCredentials;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.store.http.BearerTokens;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/** Tokens for Google's storage, from Google's own library. */
final class GoogleSignIn {
    private static final String FILE_VARIABLE = "GOOGLE_APPLICATION_CREDENTIALS";
    private static final String SCOPE = "https://www.googleapis.com/auth/devstorage.read_write";

    private GoogleSignIn() {}

    /** Blocks for the first token. */
    static GoogleIdentity signIn(Map<String, String> variables, boolean explicitEndpoint, Duration lookEvery) {
        try {
            GoogleCredentials found = explicitEndpoint
                    ? fromFile(variables.getOrDefault(FILE_VARIABLE, ""))
                    : GoogleCredentials.getApplicationDefault();
            GoogleCredentials scoped = found.createScopedRequired() ? found.createScoped(SCOPE) : found;
            return new GoogleIdentity(
                    new BearerTokens(() -> fetch(scoped), lookEvery),
                    scoped instanceof ServiceAccountCredentials account
                            ? Optional.of(new GoogleIdentity.UrlSigner(account.getAccount(), account::sign))
                            : Optional.empty());
        } catch (IOException | RuntimeException e) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "no credentials for the store: set %s or %s. %s"
                            .formatted(FILE_VARIABLE, GoogleProvider.TOKEN_VARIABLE, e.getMessage()),
                    e);
        }
    }

    @SuppressWarnings("deprecation") // That warns of files from strangers, and this one is the operator's own.
    private static GoogleCredentials fromFile(String file) throws IOException {
        if (file.isBlank()) {
            throw new IOException("With an endpoint, the machine's service account is not used.");
        }
        if (!Files.isReadable(Path.of(file))) {
            throw new IOException("Cannot read " + file + ".");
        }
        byte[] json = Files.readAllBytes(Path.of(file));
        if (fetchesItsProof(
                GsonFactory.getDefaultInstance().fromInputStream(new ByteArrayInputStream(json), GenericJson.class))) {
            throw new IOException("With an endpoint, " + file
                    + " must not take its credential_source from a URL, which may be a metadata service.");
        }
        return GoogleCredentials.fromStream(new ByteArrayInputStream(json));
    }

    /** A federated identity proves itself with what it finds in a file, gets from a program, or fetches. */
    private static boolean fetchesItsProof(Map<?, ?> credentials) {
        return (credentials.get("credential_source") instanceof Map<?, ?> source
                        && (source.containsKey("url") || source.containsKey("environment_id")))
                || (credentials.get("source_credentials") instanceof Map<?, ?> inner && fetchesItsProof(inner));
    }

    private static BearerTokens.Token fetch(GoogleCredentials credentials) {
        try {
            AccessToken token = credentials.refreshAccessToken();
            return new BearerTokens.Token(
                    token.getTokenValue(),
                    token.getExpirationTime() == null
                            ? Instant.MAX
                            : token.getExpirationTime().toInstant());
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }
}
