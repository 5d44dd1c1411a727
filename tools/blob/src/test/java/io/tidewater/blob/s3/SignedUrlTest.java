package io.tidewater.blob.s3;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.store.cloud.CloudStore;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SignedUrlTest {
    @Test
    void lastsAsLongAsItSaysAndOnlyUnderItsSecret() {
        try (var s3 = CloudStore.open("s3://lake/top", "http://127.0.0.1:1", "id", "secret")) {
            var url = URI.create(
                    s3.urlToRead("s3://lake/top/file", Duration.ofHours(1)).orElseThrow());
            var request = S3Request.parse(
                    "GET",
                    url.getRawPath(),
                    url.getRawQuery(),
                    Map.of("host", url.getAuthority()),
                    InputStream.nullInputStream());
            var service = new SignatureV4("secret");

            service.verify(request, Instant.now().plus(Duration.ofMinutes(30)));
            assertThatThrownBy(() -> service.verify(request, Instant.now().plus(Duration.ofMinutes(61))))
                    .hasMessageContaining("expired");
            assertThatThrownBy(() -> new SignatureV4("other").verify(request, Instant.now()))
                    .hasMessageContaining("secret key");
        }
    }
}
