package io.tidewater.store.s3;

import java.net.URI;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3Utilities;

/**
 * Where one S3 service is, by the SDK's settings and rules.
 *
 * @param url empty for AWS's own endpoint in the region
 */
public record S3Endpoint(Optional<URI> url, String region, S3Utilities rules) {
    public static S3Endpoint of(@Nullable URI url) {
        return of(url, null);
    }

    /** The same with a region in place of the configured one. */
    public static S3Endpoint of(@Nullable URI url, @Nullable String region) {
        var builder = S3Client.builder()
                .credentialsProvider(AnonymousCredentialsProvider.create())
                // The "auto" mode, which the environment could choose, asks instance metadata for the region.
                .defaultsMode(DefaultsMode.LEGACY);
        if (url != null) {
            builder.endpointOverride(url).forcePathStyle(!isAws(url)).region(configuredRegion());
        }
        if (region != null) {
            builder.region(Region.of(region));
        }
        try (S3Client client = builder.build()) {
            var chosen = client.serviceClientConfiguration();
            return new S3Endpoint(chosen.endpointOverride(), chosen.region().id(), client.utilities());
        }
    }

    /** The bucket's own URL, which ends with a slash. */
    public URI urlOf(String bucket) {
        // The SDK chooses the host, and path style or not, but only for a key that is not empty.
        String sample = rules.getUrl(object -> object.bucket(bucket).key("k")).toString();
        if (url.isEmpty()) {
            // For us-east-1 it gives the global host, which PrivateLink does not serve.
            sample = sample.replace("s3.amazonaws.com/", "s3.us-east-1.amazonaws.com/");
        }
        return URI.create(sample.substring(0, sample.length() - 1));
    }

    /** Such as a PrivateLink, FIPS or dual-stack endpoint. */
    public static boolean isAws(URI url) {
        return String.valueOf(url.getHost()).matches("(?i).*\\.(amazonaws\\.com(\\.cn)?|api\\.aws)");
    }

    /**
     * The instance's role is neither looked up for nor sent to a store that is not AWS. A pod's or a container's role is
     * named by the environment, as keys are.
     */
    public static AwsCredentialsProvider standardCredentials(boolean onAws) {
        return onAws
                ? DefaultCredentialsProvider.builder().build()
                : AwsCredentialsProviderChain.of(
                        SystemPropertyCredentialsProvider.create(),
                        EnvironmentVariableCredentialsProvider.create(),
                        WebIdentityTokenFileCredentialsProvider.create(),
                        ProfileCredentialsProvider.create(),
                        ContainerCredentialsProvider.builder().build());
    }

    /** It never asks instance metadata. */
    public static Region configuredRegion() {
        try {
            return new AwsRegionProviderChain(new SystemSettingsRegionProvider(), new AwsProfileRegionProvider())
                    .getRegion();
        } catch (SdkClientException noneConfigured) {
            return Region.US_EAST_1;
        }
    }
}
