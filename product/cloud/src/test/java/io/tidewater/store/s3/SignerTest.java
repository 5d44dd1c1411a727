package io.tidewater.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.handler.codec.http.HttpMethod;
import io.tidewater.store.http.Percent;
import io.tidewater.store.http.RequestHead;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

class SignerTest {
    private Instant now = Instant.parse("2030-12-31T23:59:59.500Z");
    private AwsCredentials credentials = AwsBasicCredentials.create("id", "secret");
    private final Signer signer = new Signer("eu-west-3", () -> credentials, () -> now);

    @ParameterizedTest
    @ValueSource(
            strings = {"log/0001", "day=2030-01-01/a b+c.parquet", "a//../b", "~*'()!$&,:;@[]^`{|}%2F\\", "żółć/😀"})
    void signsAsTheSdkDoes(String text) {
        assertSignedAsByTheSdk(text);
    }

    @Test
    void followsANewDayAndRenewedCredentials() {
        assertSignedAsByTheSdk("key");
        now = now.plusSeconds(1);
        assertSignedAsByTheSdk("key");
        now = now.plusSeconds(1);
        credentials = AwsSessionCredentials.create("other", "renewed\n", "to/ken+==");
        assertSignedAsByTheSdk("key");
    }

    @Test
    void signsByTheStoresTimeOnceItIsToldIt() {
        signer.signBy(now.plusSeconds(3600).toEpochMilli());
        now = now.plusSeconds(2);

        RequestHead signed = signer.sign(HttpMethod.GET, "/", "", new TreeMap<>(Map.of("host", "store.test")));

        assertThat(signed.headers().get("x-amz-date")).isEqualTo("20310101T010001Z");
    }

    @Test
    void credentialsCannotAddALineToARequest() {
        now = now.plusSeconds(1);
        credentials = AwsSessionCredentials.create("id", "secret", "token\r\nif-none-match: *");

        assertThatIllegalArgumentException()
                .isThrownBy(() -> signer.sign(HttpMethod.GET, "/", "", new TreeMap<>(Map.of("host", "store.test"))));
    }

    @Test
    void signsAUrlAsTheSdkDoes() {
        now = now.plusSeconds(1);
        credentials = AwsSessionCredentials.create("id", "secret", "to/ken+==");
        SdkHttpRequest expected = AwsV4HttpSigner.create()
                .sign(signing -> signing.identity(credentials)
                        .request(SdkHttpRequest.builder()
                                .method(SdkHttpMethod.GET)
                                .uri("https://store.test/lake/file")
                                .build())
                        .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, Clock.fixed(now, ZoneOffset.UTC))
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, "eu-west-3")
                        .putProperty(AwsV4HttpSigner.AUTH_LOCATION, AwsV4HttpSigner.AuthLocation.QUERY_STRING)
                        .putProperty(AwsV4HttpSigner.EXPIRATION_DURATION, Duration.ofMinutes(5))
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false))
                .request();

        assertThat(signer.queryToRead("store.test", "/lake/file", Duration.ofMinutes(5))
                        .split("&", -1))
                .containsExactlyInAnyOrder(
                        expected.encodedQueryParameters().orElseThrow().split("&", -1));
    }

    private void assertSignedAsByTheSdk(String text) {
        SdkHttpRequest unsigned = SdkHttpRequest.builder()
                .method(SdkHttpMethod.PUT)
                .protocol("https")
                .host("store.test")
                .port(9000)
                .encodedPath("/lake/" + SdkHttpUtils.urlEncodeIgnoreSlashes(text))
                .putRawQueryParameter("prefix", text)
                .putHeader("If-None-Match", "*")
                .build();
        SdkHttpRequest expected = AwsV4HttpSigner.create()
                .sign(signing -> signing.identity(credentials)
                        .request(unsigned)
                        .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, Clock.fixed(now, ZoneOffset.UTC))
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, "eu-west-3")
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false))
                .request();

        RequestHead signed = signer.sign(
                HttpMethod.PUT,
                "/lake/" + Percent.encodePath(text),
                "prefix=" + Percent.encode(text),
                new TreeMap<>(Map.of("host", "store.test:9000", "if-none-match", "*")));

        assertThat(signed.target())
                .isEqualTo(expected.encodedPath() + "?"
                        + expected.encodedQueryParameters().orElseThrow());
        assertThat(signed.headers().size()).isEqualTo(expected.numHeaders());
        expected.forEachHeader((name, values) ->
                assertThat(values).containsExactly(signed.headers().get(name.toLowerCase(Locale.ROOT))));
    }
}
