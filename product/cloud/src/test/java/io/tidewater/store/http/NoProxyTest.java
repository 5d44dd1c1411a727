package io.tidewater.store.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only text is compared here. Nothing is looked up or connected to. */
class NoProxyTest {
    @ParameterizedTest
    @CsvSource({
        "127.0.0.0/8, 127.1.2.3, true",
        "127.0.0.0/25, 127.0.0.128, false",
        "127.0.0.0/8, localhost, false",
        "127.0.0.0/99, 127.0.0.0, false",
        "127.0.0.1, 127.0.0.1, true",
        "127.0.0.1, 127.0.0.10, false",
        "::1, 0:0:0:0:0:0:0:1, true",
        "[::1]:9000, ::1, true",
        "::/64, ::1, true",
        "example.test, S3.Example.test, true",
        "example.test, anexample.test, false",
        ".example.test, example.test, true",
        ".*?.example.test, s3.example.test, true",
        "127..*?, 127.0.0.1, true",
        ".*?, store, true",
        "store:9000, store, true",
        "store:9001, store, false",
        "'(', store, false",
        "'', store, false"
    })
    void anEntryCoversWhatItNames(String entry, String host, boolean covered) {
        assertThat(NoProxy.covers(entry, host, 9000)).isEqualTo(covered);
    }
}
