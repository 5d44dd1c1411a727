package io.tidewater.store.s3;

import java.util.Optional;
import java.util.stream.Stream;

/**
 * To Tidewater, {@code AWS_ENDPOINT_URL} names the store. The SDK would also use it for the services that turn a pod's
 * token or a single sign-on into keys, and so would post that token to the store.
 */
public final class SignInServices {
    private SignInServices() {}

    /** The SDK builds its own clients for those services, so only a property of the whole process reaches them. */
    public static void keepApartFromStore() {
        boolean named = Stream.of(
                        tokenService(),
                        setting("aws.endpointUrlSso", "AWS_ENDPOINT_URL_SSO"),
                        setting("aws.endpointUrlSsoOidc", "AWS_ENDPOINT_URL_SSO_OIDC"))
                .anyMatch(Optional::isPresent);
        if (commonEndpoint().isPresent() && !named) {
            System.setProperty("aws.ignoreConfiguredEndpointUrls", "true");
        }
    }

    static Optional<String> tokenService() {
        return setting("aws.endpointUrlSts", "AWS_ENDPOINT_URL_STS");
    }

    static Optional<String> commonEndpoint() {
        return setting("aws.endpointUrl", "AWS_ENDPOINT_URL");
    }

    private static Optional<String> setting(String property, String variable) {
        return Optional.ofNullable(System.getProperty(property, System.getenv(variable)))
                .filter(value -> !value.isBlank());
    }
}
