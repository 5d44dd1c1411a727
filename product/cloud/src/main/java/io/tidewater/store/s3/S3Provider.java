package io.tidewater.store.s3;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.store.http.FreshCredentials;
import io.tidewater.store.http.HttpBucket;
import io.tidewater.store.http.ObjectTransport;
import io.tidewater.store.http.Provider;
import io.tidewater.store.http.StoreUrl;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileProperty;

/** S3, and the stores that speak its API. */
public final class S3Provider implements Provider {
    private final FreshCredentials<AwsCredentials> credentials;
    private final @Nullable String region;
    private final Map<Optional<URI>, S3Endpoint> services = new ConcurrentHashMap<>();

    private S3Provider(AwsCredentialsProvider source, @Nullable String region) {
        this.region = region;
        try {
            credentials = new FreshCredentials<>(source::resolveCredentials, FreshCredentials.USUAL_INTERVAL);
        } catch (SdkException e) {
            // The SDK gives each source's reason in turn, and the first two only say that no key is set.
            throw badSetting(
                    "no credentials for the store: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE. "
                            + String.valueOf(e.getMessage()).replaceFirst("^.*aws.accessKeyId\\)\\., (.*)]$", "$1"));
        }
    }

    /** The endpoint that AWS's variables name. */
    public static Optional<String> configuredEndpoint() {
        return Stream.ofNullable(System.getenv("AWS_ENDPOINT_URL_S3"))
                .filter(given -> !given.isBlank())
                .findFirst()
                .or(SignInServices::commonEndpoint);
    }

    /**
     * With credentials from AWS's standard variables and files.
     *
     * @param profile one in AWS's files, whose keys and region are used whatever the variables say
     * @param endpoints those that were given
     */
    public static S3Provider standard(@Nullable String profile, List<URI> endpoints) {
        SignInServices.keepApartFromStore();
        if (profile == null) {
            return new S3Provider(
                    S3Endpoint.standardCredentials(endpoints.stream().allMatch(S3Endpoint::isAws)), null);
        }
        Profile named = ProfileFile.defaultProfileFile()
                .profile(profile)
                .orElseThrow(() -> badSetting("AWS's configuration files have no profile \"" + profile + "\""));
        return new S3Provider(
                ProfileCredentialsProvider.create(profile),
                named.property(ProfileProperty.REGION).orElse(null));
    }

    public static S3Provider withKey(String accessKeyId, String secretKey) {
        return new S3Provider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKeyId, secretKey)), null);
    }

    @Override
    public HttpBucket open(StoreUrl url, @Nullable URI endpoint, ObjectTransport transport) {
        return new S3Bucket(serviceAt(endpoint), url, credentials, transport);
    }

    private S3Endpoint serviceAt(@Nullable URI endpoint) {
        try {
            return services.computeIfAbsent(Optional.ofNullable(endpoint), _ -> S3Endpoint.of(endpoint, region));
        } catch (SdkException e) {
            throw badSetting("cannot set up the S3 client; is AWS_REGION set? " + e.getMessage());
        }
    }

    private static TidewaterException badSetting(String message) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, message);
    }
}
