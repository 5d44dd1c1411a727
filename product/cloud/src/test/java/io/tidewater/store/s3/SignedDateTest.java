package io.tidewater.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.store.cloud.CloudStore;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The store is a bare socket, since the JDK's server always sends its own date. */
class SignedDateTest {
    private static final String EMPTY = "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>";

    @Test
    void aUrlIsDatedByTheClockThatEndsIt() throws IOException {
        try (var port = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                var store = CloudStore.open("s3://lake", "http://127.0.0.1:" + port.getLocalPort(), "id", "secret")) {
            var listing = store.stripes().getFirst().list("", "");
            try (var socket = port.accept()) {
                var request = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
                assertThat(request.readLine()).startsWith("GET /lake");
                String head = "HTTP/1.1 200 OK\r\nDate: Tue, 03 Mar 2020 10:30:00 GMT\r\nContent-Length: ";
                socket.getOutputStream().write((head + EMPTY.length() + "\r\n\r\n" + EMPTY).getBytes(UTF_8));
                listing.join();
            }

            assertThat(store.urlToRead("s3://lake/k", Duration.ofMinutes(5)).orElseThrow())
                    .contains("X-Amz-Date=20200303T103");
        }
    }
}
