package io.tidewater.store.s3;

import static java.util.stream.Collectors.joining;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.store.http.FreshCredentials;
import io.tidewater.store.http.ObjectTransport;
import io.tidewater.store.http.StoreUrl;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.model.Credentials;

/** Temporary keys that read some folders and do nothing else, from STS's AssumeRole with a session policy. Methods block. Thread-safe. */
public final class ReaderKeys implements AutoCloseable {
    /** The most that AWS gives to a node whose own keys are a role's. */
    public static final Duration LIFE = Duration.ofHours(1);

    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final int LONGEST_SESSION_NAME = 64;

    /** Without this, no object that is encrypted with a customer's key could be read. The role decides which keys. */
    private static final String DECRYPTION =
            ",{\"Effect\":\"Allow\",\"Action\":[\"kms:Decrypt\"],\"Resource\":[\"*\"],\"Condition\":{\"StringLike\":{\"kms:ViaService\":\"s3.*\"}}}";

    /** What a reader is given. */
    public record Keys(String id, String secret, String token, Instant expiry) {
        @Override
        public String toString() {
            return "keys until " + expiry;
        }
    }

    private final String role;
    private final S3Endpoint store;
    private final boolean onAws;
    private final StsClient sts;

    /** A store that is not AWS's is its own token service, unless the variables name another. */
    ReaderKeys(String role, S3Endpoint store, FreshCredentials<AwsCredentials> credentials) {
        if (!role.matches("arn:[\\w-]+:\\S+")) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "reader-role must be a role's ARN, such as arn:aws:iam::123456789012:role/readers");
        }
        this.role = role;
        this.store = store;
        this.onAws = store.url().map(S3Endpoint::isAws).orElse(true);
        var builder = StsClient.builder()
                .region(Region.of(store.region()))
                .credentialsProvider(credentials::current)
                .defaultsMode(DefaultsMode.LEGACY)
                .overrideConfiguration(calls -> calls.apiCallTimeout(PATIENCE));
        SignInServices.tokenService()
                .map(URI::create)
                .or(() -> store.url().filter(_ -> !onAws))
                .ifPresent(builder::endpointOverride);
        this.sts = builder.build();
    }

    /**
     * Asks for new keys.
     *
     * @param purpose names the session in the store's audit log
     * @param folders {@code s3://} locations that end with a slash
     */
    public Keys toRead(String purpose, List<String> folders) {
        String partition = onAws ? role.split(":", -1)[1] : "aws";
        String resources = folders.stream()
                .map(folder -> "\"arn:" + partition + ":s3:::" + folder.substring("s3://".length()) + "*\"")
                .collect(joining(","));
        String policy =
                "{\"Version\":\"2012-10-17\",\"Statement\":[{\"Effect\":\"Allow\",\"Action\":[\"s3:GetObject\"],\"Resource\":[%s]}%s]}"
                        .formatted(resources, onAws ? DECRYPTION : "");
        String session = ("tidewater-" + purpose).replaceAll("[^\\w.-]", "-");
        try {
            Credentials given = sts.assumeRole(request -> request.roleArn(role)
                            .roleSessionName(session.substring(0, Math.min(session.length(), LONGEST_SESSION_NAME)))
                            .durationSeconds(Math.toIntExact(LIFE.toSeconds()))
                            .policy(policy))
                    .credentials();
            if (given == null) {
                throw new TidewaterException(ErrorCode.BAD_REQUEST, "the store's answer to AssumeRole holds no keys");
            }
            return new Keys(given.accessKeyId(), given.secretAccessKey(), given.sessionToken(), given.expiration());
        } catch (SdkException e) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "the store's token service gives no keys for reader-role: " + e.getMessage(),
                    e);
        }
    }

    /**
     * Throws if the role may not be assumed, or if its keys open more than they were asked for. It writes nothing. A token service
     * that is down does not keep a node from starting.
     */
    void test(StoreUrl url, ObjectTransport transport) {
        Keys keys;
        try {
            keys = toRead("test", List.of(url.locationOf("probes/")));
        } catch (TidewaterException failure) {
            if (failure.code() != ErrorCode.UNAVAILABLE || isRefusal(failure.getCause())) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        failure.getMessage() + ". It needs a store with STS, and the right sts:AssumeRole",
                        failure);
            }
            LoggerFactory.getLogger(ReaderKeys.class).warn("Starting though {}", failure.getMessage());
            return;
        }
        AwsCredentials limited = AwsSessionCredentials.create(keys.id(), keys.secret(), keys.token());
        boolean opensMore = new S3Bucket(store, url, new FreshCredentials<>(() -> limited, LIFE), transport)
                .get("identity")
                .orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .handle((_, failure) -> failure == null)
                .join();
        if (opensMore) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "the store ignores session policies, so the keys for one table would open them all: leave reader-role unset");
        }
    }

    private static boolean isRefusal(@Nullable Throwable failure) {
        return failure instanceof SdkServiceException answer
                && !answer.isThrottlingException()
                && (answer.statusCode() < 500 || answer.statusCode() == 501);
    }

    @Override
    public void close() {
        sts.close();
    }
}
