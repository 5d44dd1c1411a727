package io.tidewater.store.azure;

import com.azure.core.credential.AccessToken;
import com.azure.core.credential.TokenCredential;
import com.azure.core.credential.TokenRequestContext;
import com.azure.core.http.HttpClient;
import com.azure.core.http.jdk.httpclient.JdkHttpClientBuilder;
import com.azure.identity.AadCredentialBuilderBase;
import com.azure.identity.AzureAuthorityHosts;
import com.azure.identity.ClientCertificateCredentialBuilder;
import com.azure.identity.ClientSecretCredentialBuilder;
import com.azure.identity.DefaultAzureCredentialBuilder;
import com.azure.identity.WorkloadIdentityCredentialBuilder;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.store.http.BearerTokens;
import io.tidewater.store.http.FreshCredentials;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import reactor.core.publisher.Mono;

/** Tokens for Azure's storage, from Azure's own library. */
final class EntraTokens {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final String ADVICE =
            "set AZURE_STORAGE_KEY, or AZURE_TENANT_ID and AZURE_CLIENT_ID with AZURE_FEDERATED_TOKEN_FILE, AZURE_CLIENT_SECRET or AZURE_CLIENT_CERTIFICATE_PATH";

    private final Map<String, String> variables;
    private final HttpClient http;

    EntraTokens(Map<String, String> variables, HttpClient http) {
        this.variables = variables;
        this.http = http;
    }

    static BearerTokens signIn(Map<String, String> variables, boolean explicitEndpoint) {
        return new EntraTokens(variables, new JdkHttpClientBuilder().build())
                .signIn(explicitEndpoint, FreshCredentials.USUAL_INTERVAL);
    }

    /** Blocks for the first token. */
    BearerTokens signIn(boolean explicitEndpoint, Duration lookEvery) {
        try {
            TokenCredential credential = namedByVariables().orElseGet(() -> {
                if (explicitEndpoint) {
                    throw new IllegalStateException("With an endpoint, a managed identity is not used.");
                }
                return new DefaultAzureCredentialBuilder().httpClient(http).build();
            });
            return new BearerTokens(() -> fetch(credential), lookEvery);
        } catch (RuntimeException e) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "no credentials for the store: " + ADVICE + ". " + e.getMessage(), e);
        }
    }

    private static BearerTokens.Token fetch(TokenCredential credential) {
        AccessToken token = credential
                .getToken(new TokenRequestContext().addScopes("https://storage.azure.com/.default"))
                .blockOptional(PATIENCE)
                .orElseThrow();
        return new BearerTokens.Token(token.getToken(), token.getExpiresAt().toInstant());
    }

    private Optional<TokenCredential> namedByVariables() {
        return variable("AZURE_CLIENT_SECRET")
                .<TokenCredential>map(secret -> application(new ClientSecretCredentialBuilder())
                        .clientSecret(secret)
                        .build())
                .or(() -> variable("AZURE_CLIENT_CERTIFICATE_PATH").map(this::byCertificate))
                .or(() -> variable("AZURE_FEDERATED_TOKEN_FILE")
                        .map(file -> application(new WorkloadIdentityCredentialBuilder())
                                .tokenFilePath(file)
                                .build()));
    }

    private TokenCredential byCertificate(String file) {
        var builder = application(new ClientCertificateCredentialBuilder());
        return variable("AZURE_CLIENT_CERTIFICATE_PASSWORD")
                .map(password -> builder.pfxCertificate(file).clientCertificatePassword(password))
                .orElseGet(() -> builder.pemCertificate(file))
                .build();
    }

    private <B extends AadCredentialBuilderBase<B>> B application(B builder) {
        String authority = variable("AZURE_AUTHORITY_HOST").orElse(AzureAuthorityHosts.AZURE_PUBLIC_CLOUD);
        return builder.tenantId(required("AZURE_TENANT_ID"))
                .clientId(required("AZURE_CLIENT_ID"))
                .authorityHost(authority)
                .disableInstanceDiscovery()
                .httpClient(onlyTo(URI.create(authority), http));
    }

    /** Some of the library's variables make it ask the instance metadata service for a region, whatever the kind of credential. */
    static HttpClient onlyTo(URI authority, HttpClient http) {
        return request -> request.getUrl().getAuthority().equalsIgnoreCase(authority.getAuthority())
                ? http.send(request)
                : Mono.error(new IllegalStateException("only " + authority + " is asked for tokens"));
    }

    private String required(String name) {
        return variable(name).orElseThrow(() -> new IllegalStateException(name + " is not set."));
    }

    private Optional<String> variable(String name) {
        return Optional.ofNullable(variables.get(name)).filter(value -> !value.isBlank());
    }
}
