package io.tidewater.formats;

import static io.tidewater.formats.FileFormat.JSONL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.schema.Schema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/** A file such as {@code cat a.gz b.gz} makes. */
class GzipMembersTest {
    private static final Schema SCHEMA = Schema.parse("id long");

    private final int firstLength = members(1).length;
    private final byte[] whole = members(2);

    GzipMembersTest() throws IOException {}

    @Test
    void everyMemberIsRead() throws IOException {
        assertThat(Inputs.read(JSONL, whole, SCHEMA).rows()).hasToString("[{id=0}, {id=1}]");
    }

    @Test
    void soAreThoseAfterAnyNumberOfEmptyOnes() throws IOException {
        var empty = new ByteArrayOutputStream();
        new GZIPOutputStream(empty).close();
        var file = new ByteArrayOutputStream();
        for (int i = 0; i < 100_000; i++) {
            empty.writeTo(file);
        }
        file.write(whole);

        assertThat(Inputs.read(JSONL, file.toByteArray(), SCHEMA).rows()).hasToString("[{id=0}, {id=1}]");
    }

    @Test
    void aCutAnywhereInAMemberIsRefused() {
        for (int length = 2; length < whole.length; length++) {
            if (length != firstLength) {
                assertRefused(Arrays.copyOf(whole, length));
            }
        }
    }

    @Test
    void soIsAnythingElseWhereAMemberShouldStart() {
        Arrays.fill(whole, firstLength, firstLength + 1, (byte) 0x1e);
        assertRefused(whole);
        Arrays.fill(whole, firstLength, whole.length, (byte) 0);
        assertRefused(whole);
    }

    private static void assertRefused(byte[] file) {
        assertThatThrownBy(() -> Inputs.read(JSONL, file, SCHEMA)).hasMessageContaining("cut short or damaged");
    }

    private static byte[] members(int count) throws IOException {
        var file = new ByteArrayOutputStream();
        for (int id = 0; id < count; id++) {
            try (var member = new GZIPOutputStream(file)) {
                member.write(("{\"id\": " + id + "}\n").getBytes(UTF_8));
            }
        }
        return file.toByteArray();
    }
}
