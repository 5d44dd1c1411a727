package io.tidewater.store.gcs;

import io.tidewater.store.http.FreshCredentials;
import io.tidewater.store.http.HttpBucket;
import io.tidewater.store.http.ObjectTransport;
import io.tidewater.store.http.Provider;
import io.tidewater.store.http.StoreUrl;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Google Cloud Storage. */
public final class GoogleProvider implements Provider {
    public static final String TOKEN_VARIABLE = "GOOGLE_OAUTH_ACCESS_TOKEN";
    public static final String ENDPOINT_VARIABLE = "STORAGE_EMULATOR_HOST";

    static final URI USUAL_ENDPOINT = URI.create("https://storage.googleapis.com");

    private final GoogleIdentity identity;

    /**
     * Blocks for the first token.
     *
     * @param explicitEndpoint then the machine's service account is neither looked up nor sent
     */
    public GoogleProvider(Map<String, String> variables, boolean explicitEndpoint) {
        this(
                variables.getOrDefault(TOKEN_VARIABLE, "").isBlank()
                        ? GoogleSignIn.signIn(variables, explicitEndpoint, FreshCredentials.USUAL_INTERVAL)
                        : GoogleIdentity.ofToken(variables.getOrDefault(TOKEN_VARIABLE, "")));
    }

    GoogleProvider(GoogleIdentity identity) {
        this.identity = identity;
    }

    @Override
    public HttpBucket open(StoreUrl url, @Nullable URI endpoint, ObjectTransport transport) {
        String service = Objects.requireNonNullElse(endpoint, USUAL_ENDPOINT).toString();
        return new GoogleBucket(url, URI.create(service.replaceFirst("/+$", "")), identity, transport);
    }
}
