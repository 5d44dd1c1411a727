package io.tidewater.formats.arrow;

import io.tidewater.formats.batch.Budget;
import io.tidewater.formats.file.JoinedFiles;
import io.tidewater.formats.file.Spool;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Footer;
import org.apache.arrow.flatbuf.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The file form, read by its footer. The part before the footer is meant to be a valid stream, but Polars writes its
 * schema without a length and its dictionaries last.
 */
final class FileMessages extends ArrowMessages {
    static final int MAGIC_LENGTH = 6;

    private static final byte[] MAGIC = "ARROW1".getBytes(StandardCharsets.US_ASCII);

    private final MemorySegment file;
    private final Closeable release;
    private boolean ended;
    private Footer footer = new Footer();
    private long position;
    private int dictionariesRead;
    private int batchesRead;

    FileMessages(MemorySegment file) {
        this(file, () -> {});
    }

    private FileMessages(MemorySegment file, Closeable release) {
        this.file = file;
        this.release = release;
    }

    static boolean startsFile(byte[] bytes) {
        return Arrays.equals(Arrays.copyOf(bytes, MAGIC_LENGTH), MAGIC);
    }

    /**
     * A pipe cannot be read from its end, so the input goes to a temporary file. Its mapping lasts until it is collected,
     * so it is emptied after the last message, or those of a folder's files would fill the disk.
     */
    static FileMessages spool(InputStream in) throws IOException {
        FileChannel spool = Spool.of(in);
        return new FileMessages(spool.map(FileChannel.MapMode.READ_ONLY, 0, spool.size(), Arena.ofAuto()), () -> {
            try (spool) {
                spool.truncate(0);
            }
        });
    }

    /** A file ends with its footer, the footer's length and the magic word. */
    @Override
    Schema readSchema(Budget budget) throws IOException {
        long footerEnd = file.byteSize() - MAGIC_LENGTH - Integer.BYTES;
        position = footerEnd;
        int length = read(Integer.BYTES).getInt();
        if (!read(MAGIC_LENGTH).equals(ByteBuffer.wrap(MAGIC))) {
            throw malformed("it ends early");
        }
        position = footerEnd - length;
        footer = Footer.getRootAsFooter(readHeader(length, budget));
        long listed = Stream.concat(
                        IntStream.range(0, footer.dictionariesLength()).mapToObj(footer::dictionaries),
                        IntStream.range(0, footer.recordBatchesLength()).mapToObj(footer::recordBatches))
                .mapToLong(block -> block.metaDataLength() + block.bodyLength())
                .sum();
        position = 0;
        JoinedFiles.refuse(
                () -> position < footerEnd ? file.get(ValueLayout.JAVA_BYTE, position++) & 0xFF : -1,
                new String(MAGIC, StandardCharsets.US_ASCII),
                footerEnd - length - listed);
        return footer.schema();
    }

    @Override
    @Nullable
    Frame next(Budget budget) throws IOException {
        if (ended) {
            return null;
        }
        if (dictionariesRead < footer.dictionariesLength()) {
            position = footer.dictionaries(dictionariesRead++).offset();
        } else if (batchesRead < footer.recordBatchesLength()) {
            position = footer.recordBatches(batchesRead++).offset();
        } else {
            ended = true;
            release.close();
            return null;
        }
        Frame frame = readFrame(budget);
        if (frame == null) {
            throw malformed("its footer lists a message that is not there");
        }
        return frame;
    }

    @Override
    ByteBuffer read(int length) {
        byte[] bytes = file.asSlice(position, length).toArray(ValueLayout.JAVA_BYTE);
        position += length;
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
