package io.tidewater.store.azure;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.store.http.BearerTokens;
import io.tidewater.store.http.HttpBucket;
import io.tidewater.store.http.ObjectTransport;
import io.tidewater.store.http.Provider;
import io.tidewater.store.http.StoreUrl;
import java.net.URI;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Azure Blob Storage. An account whose key is in the variables is used with that, and any other with Entra ID's tokens. */
public final class AzureProvider implements Provider {
    public static final String KEY_VARIABLE = "AZURE_STORAGE_KEY";
    public static final String ENDPOINT_VARIABLE = "AZURE_STORAGE_SERVICE_ENDPOINT";

    private final Map<String, String> variables;
    private final Supplier<BearerTokens> signIn;
    private @Nullable BearerTokens tokens;

    /** @param explicitEndpoint then the machine's managed identity is neither looked up nor sent */
    public AzureProvider(Map<String, String> variables, boolean explicitEndpoint) {
        // A lambda, so that Azure's library is loaded only for an account that has no key.
        this(variables, () -> EntraTokens.signIn(variables, explicitEndpoint));
    }

    AzureProvider(Map<String, String> variables, Supplier<BearerTokens> signIn) {
        this.variables = variables;
        this.signIn = signIn;
    }

    @Override
    public HttpBucket open(StoreUrl url, @Nullable URI endpoint, ObjectTransport transport) {
        String account = accountOf(url);
        URI service = endpoint == null
                ? URI.create("https://" + url.accountHost().replaceFirst("\\.dfs\\.", ".blob."))
                : URI.create(endpoint.toString().replaceFirst("/+$", ""));
        if (endpoint != null && !names(service, account) && !service.getPath().isEmpty()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "the endpoint %s is not that of the account %s: give each account its own"
                            .formatted(service, account));
        }
        Optional<SharedKey> key = Stream.of(KEY_VARIABLE + "_" + account.toUpperCase(Locale.ROOT), KEY_VARIABLE)
                .filter(name -> !variables.getOrDefault(name, "").isBlank())
                .findFirst()
                .map(name -> SharedKey.decode(variables.getOrDefault(name, ""), name));
        return new AzureBucket(
                url,
                service,
                endpoint != null,
                key.<AzureBucket.Access>map(AzureBucket.ByKey::new).orElseGet(() -> new AzureBucket.ByToken(tokens())),
                transport);
    }

    static String accountOf(StoreUrl url) {
        return url.accountHost().substring(0, url.accountHost().indexOf('.'));
    }

    /** An emulator or a gateway has the account at the end of its path. */
    private static boolean names(URI service, String account) {
        return service.getPath().endsWith("/" + account);
    }

    private synchronized BearerTokens tokens() {
        if (tokens == null) {
            tokens = signIn.get();
        }
        return tokens;
    }
}
