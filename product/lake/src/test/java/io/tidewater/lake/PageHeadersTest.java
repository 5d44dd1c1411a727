package io.tidewater.lake;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.TableFolders;
import io.tidewater.lake.object.CheckedKeys;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.scan.OpenFile;
import io.tidewater.parquet.ParquetReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A large file is read by ranges, and then no checksum covers a page's header. */
class PageHeadersTest {
    private static final int ROWS = 200;
    private static final int HEADER_BYTES = 28;
    private static final int PAGE_ROWS = 1 << 16;

    /** How a header ends: with the encodings of the values and of both levels. */
    private static final String PLAIN = "\25\0\25\6\25\6";

    private static final String INDEXED = "\25\20\25\6\25\6";

    /** Each value would do for the start of a run of indexes, and the footer counts no pages of doubles. */
    @Test
    void plainValuesAreNotReadAsIndexes() {
        assertRefusedOrRight(
                "double",
                3 * PAGE_ROWS,
                row -> Double.longBitsToDouble(
                        0x40_0000_0040808001L | (long) (row % (row < PAGE_ROWS ? 2 : PAGE_ROWS)) << 40),
                PLAIN,
                INDEXED);
    }

    /** The last page's indexes are just as long as its values would be. */
    @Test
    void aFewIndexesAreNotReadAsPlainValues() {
        assertRefusedOrRight("float", PAGE_ROWS + 2, row -> (float) (row % 64), INDEXED, PLAIN);
    }

    /** Both readings of that page are valid, so the file is read whole, and its checksum decides. */
    @Test
    void norAreTheyInAFileOfAnEarlierRelease() {
        var table = new TestTable("v float, padding binary");
        var random = new Random(1);
        RowBatch rows = Rows.of(table.schema(), PAGE_ROWS + 2, row -> {
            byte[] padding = new byte[20];
            random.nextBytes(padding);
            return List.of((float) (row % 64), padding);
        });
        byte[] sound = withoutTheCount(
                table.store.objects.get(table.encode(rows).getFirst().key()));
        String key =
                CheckedKeys.name(TableFolders.ALL + "old", ".parquet", sound).key();
        Schema values = table.schema().select(List.of("v"));
        Supplier<RowBatch> read = () -> {
            var store = new LakeStore(table.store);
            DataFile listed = DataFiles.builder(PartitionSpec.unpartitioned())
                    .withPath(store.locationOf(key))
                    .withFileSizeInBytes(sound.length)
                    .withRecordCount(rows.rowCount())
                    .build();
            OpenFile file = Futures.await(OpenFile.withFooter(store, listed));
            assertThat(file.tail().length).isLessThan(sound.length);
            var batches = new ArrayList<RowBatch>();
            Futures.await(file.fetch(file.parseFooter().rowGroups(values).next(), Runnable::run))
                    .get()
                    .forEachRemaining(batches::add);
            return RowBatch.concat(batches);
        };

        table.store.objects.put(key, sound);
        assertThat(BatchCodec.encode(read.get())).isEqualTo(BatchCodec.encode(rows.project(values)));

        String twoValues = "\25\4";
        assertThat(new String(sound, ISO_8859_1)).contains(twoValues + INDEXED);
        table.store.objects.put(
                key,
                new String(sound, ISO_8859_1)
                        .replace(twoValues + INDEXED, twoValues + PLAIN)
                        .getBytes(ISO_8859_1));
        assertThatThrownBy(read::get).hasMessageContaining("is damaged");
    }

    private static byte[] withoutTheCount(byte[] file) {
        int length = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - 8);
        int start = file.length - 8 - length;
        var footer = new ByteArrayOutputStream();
        try {
            FileMetaData metadata = Util.readFileMetaData(new ByteArrayInputStream(file, start, length));
            metadata.row_groups.forEach(
                    group -> group.columns.forEach(chunk -> chunk.meta_data.unsetKey_value_metadata()));
            Util.writeFileMetaData(metadata, footer);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        var checksum = new CRC32C();
        checksum.update(footer.toByteArray());
        return ByteBuffer.allocate(start + footer.size() + 8)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(file, 0, start - 4)
                .putInt((int) checksum.getValue())
                .put(footer.toByteArray())
                .putInt(footer.size())
                .put(file, file.length - 4, 4)
                .array();
    }

    private static void assertRefusedOrRight(
            String type, int count, IntFunction<Object> value, String from, String to) {
        var table = new TestTable("v " + type);
        RowBatch rows = Rows.of(table.schema(), count, row -> List.of(value.apply(row)));
        var file =
                new String(table.store.objects.get(table.encode(rows).getFirst().key()), ISO_8859_1);
        assertThat(file).contains(from, INDEXED);

        for (int at = file.indexOf(from); at >= 0; at = file.indexOf(from, at + 1)) {
            byte[] damaged = (file.substring(0, at) + to + file.substring(at + to.length())).getBytes(ISO_8859_1);
            var read = new ArrayList<RowBatch>();
            try {
                ParquetReader.ofDataFile("the file", count, file.getBytes(ISO_8859_1))
                        .batches(table.schema(), damaged)
                        .forEachRemaining(read::add);
                assertThat(Arrays.equals(BatchCodec.encode(RowBatch.concat(read)), BatchCodec.encode(rows)))
                        .isTrue();
            } catch (TidewaterException e) {
                assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"long, 1000000000", "long not null, 1000000000", "double, 1000000000", "long, 3", "double, 3"})
    void noChangeToOneOfItsBytesGivesOtherValues(String type, long distinct) {
        var table = new TestTable("v " + type);
        var random = new Random(1);
        RowBatch rows = Rows.of(table.schema(), ROWS, _ -> List.of(random.nextLong(distinct)));
        byte[] file = table.store.objects.get(table.encode(rows).getFirst().key());
        var reader = ParquetReader.ofDataFile("the file", ROWS, file);
        int header =
                (int) reader.rowGroups(table.schema()).next().metadata().columns.getFirst().meta_data.data_page_offset;
        byte[] expected = BatchCodec.encode(rows);

        for (int at = header; at < header + HEADER_BYTES; at++) {
            for (int change = 1; change < 256; change++) {
                byte[] damaged = file.clone();
                damaged[at] ^= (byte) change;
                try {
                    byte[] read = BatchCodec.encode(
                            reader.batches(table.schema(), damaged).next());
                    assertThat(Arrays.equals(read, expected))
                            .as("byte %d ^ %d", at - header, change)
                            .isTrue();
                } catch (TidewaterException e) {
                    assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT);
                }
            }
        }
    }
}
