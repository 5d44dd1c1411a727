package io.tidewater.server.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokensTest {
    private static final String SECRET = "0123456789abcdef";

    @TempDir
    Path dir;

    @Test
    void linesForOneTokenAddUpAndTheFirstNodeTokenIsSent() throws IOException {
        Tokens tokens = read(
                "\uFEFF# tokens\r\nnode * new-%1$s\r\nnode * old-%1$s\r\n\r\nRead\t*\t%1$s\r\nwrite web, ads %1$s # ingest\r\n"
                        .formatted(SECRET));
        Grant grant = tokens.grantOf(SECRET).orElseThrow();

        assertThat(grant.allows(Role.WRITE, "ads")).isTrue();
        assertThat(grant.allows(Role.READ, "docs")).isTrue();
        assertThat(grant.allows(Role.WRITE, "docs")).isFalse();
        assertThat(tokens.nodeToken()).isEqualTo("new-" + SECRET);
        assertThat(tokens.grantOf("old-" + SECRET).map(Grant::roles)).contains(Grant.EVERYTHING.roles());
    }

    @Test
    void aBadLineIsNamedByNumberAndNeverQuoted() {
        for (String line : List.of(
                SECRET,
                SECRET + " * read",
                "read web.clicks " + SECRET,
                "node web " + SECRET,
                "read " + SECRET + " short")) {
            assertThatThrownBy(() -> read("\n" + line))
                    .hasMessageContaining("line 2")
                    .hasMessageNotContaining(SECRET);
        }
        assertThatThrownBy(() -> read("admin * " + SECRET)).hasMessageContaining("no token for the nodes");
    }

    private Tokens read(String text) throws IOException {
        return Tokens.read(Files.writeString(dir.resolve("tokens"), text));
    }
}
