package io.tidewater.store.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainErrorTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "<Error><Code>NoSuchKey</Code></Error>",
                "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<Error><Code>NoSuchKey</Code>"
                        + "<Message>It does not exist.</Message><Key>a&amp;ż</Key><HostId></HostId></Error>\n"
            })
    void theUsualFormNeedsNoParser(String body) {
        assertThat(PlainError.codeOf(body.getBytes(UTF_8))).contains("NoSuchKey");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "<?xml ",
                "<Error><Code>NoSuchKey</Code>",
                "<Error><Code>NoSuchKey</Error>",
                "<Error><Code>NoSuchKey</Code><Key>a</Error>",
                "<Error><Code>NoSuchKey</Code></Error><Error></Error>",
                "<Error><Code>NoSuch&#75;ey</Code></Error>",
                "<Error><Message>x</Message><Code>NoSuchKey</Code></Error>",
                "<html><Error><Code>NoSuchKey</Code></Error></html>"
            })
    void anythingElseIsLeftToOne(String body) {
        assertThat(PlainError.codeOf(body.getBytes(UTF_8))).isEmpty();
    }
}
