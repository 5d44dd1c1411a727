package io.tidewater.store.s3;

import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;

/** The SDK's client, connections and credentials for one S3 endpoint. Each call is one request: we do the retrying. */
record S3Endpoint(S3Client client, ObjectTransport objects, AwsCredentialsProvider credentials)
        implements AutoCloseable {
    /** For listings and deletes: as many as the queues in front let through. */
    private static final int CONNECTIONS = 512;

    /** Without a URL, the endpoint is AWS's own for the configured region. */
    static S3Endpoint open(@Nullable URI url, AwsCredentialsProvider credentials) {
        var http = Apache5HttpClient.builder()
                .maxConnections(CONNECTIONS)
                .socketTimeout(Duration.ofMinutes(1))
                .expectContinueEnabled(false);
        var builder = S3Client.builder()
                .credentialsProvider(credentials)
                // The "auto" mode, which the environment could choose, asks instance metadata for the region.
                .defaultsMode(DefaultsMode.LEGACY)
                .httpClientBuilder(http)
                .overrideConfiguration(settings -> settings.retryStrategy(AwsRetryStrategy.doNotRetry()))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                // DeleteObjects needs a checksum, and Content-MD5 is the one that every store accepts.
                .addPlugin(LegacyMd5Plugin.create());
        if (url != null) {
            builder.endpointOverride(url).forcePathStyle(true).region(configuredRegion());
        }
        return new S3Endpoint(builder.build(), new ObjectTransport(), credentials);
    }

    String region() {
        return client.serviceClientConfiguration().region().id();
    }

    @Override
    public void close() {
        client.close();
        objects.close();
    }

    /** A store at an endpoint of its own is not AWS, so the instance's role is neither looked up nor sent there. */
    static AwsCredentialsProvider standardCredentials(boolean ownEndpoint) {
        return ownEndpoint
                ? AwsCredentialsProviderChain.of(
                        SystemPropertyCredentialsProvider.create(),
                        EnvironmentVariableCredentialsProvider.create(),
                        ProfileCredentialsProvider.create())
                : DefaultCredentialsProvider.builder()
                        .asyncCredentialUpdateEnabled(true)
                        .build();
    }

    private static Region configuredRegion() {
        try {
            return new AwsRegionProviderChain(new SystemSettingsRegionProvider(), new AwsProfileRegionProvider())
                    .getRegion();
        } catch (SdkClientException noneConfigured) {
            return Region.US_EAST_1;
        }
    }
}
