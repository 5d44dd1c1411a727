package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file as it was when it was first read. A later read gives those very bytes or fails, since a stream's offset
 * means a place in them and in no others. Times and sizes would not do: a copy can keep both.
 */
final class PinnedFile {
    private static final int BLOCK_BYTES = 256 << 10;

    private final String name;
    private final Path path;
    private final long size;
    private final int[] checksums;
    private @Nullable String fingerprint;

    PinnedFile(String name, Path path) throws IOException {
        this.name = name;
        this.path = path;
        try (FileChannel file = FileChannel.open(path)) {
            size = file.size();
            checksums = new int[Math.toIntExact(Math.ceilDiv(size, BLOCK_BYTES))];
            ByteBuffer block = newBlock();
            for (int i = 0; i < checksums.length; i++) {
                checksums[i] = readBlock(file, i, block);
            }
        }
    }

    /** Reads the file once more, the first time that it is asked. Other threads may read it meanwhile. */
    synchronized String fingerprint() throws IOException {
        if (fingerprint == null) {
            MessageDigest digest = Fingerprint.newDigest();
            readAll(digest::update);
            fingerprint = Fingerprint.of(digest);
        }
        return fingerprint;
    }

    /** Starts on the {@link #fingerprint}, which takes a tenth as long as parsing text does. */
    void fingerprintInBackground() {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                var _ = fingerprint();
            } catch (IOException | TidewaterException _) {
                // The caller meets the same failure when it asks.
            }
        });
    }

    /** Finds any change, at the cost of reading the file. */
    void checkContents() throws IOException {
        readAll(_ -> {});
    }

    private void readAll(Consumer<ByteBuffer> blocks) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            checkSize(file.size());
            ByteBuffer block = newBlock();
            for (int i = 0; i < checksums.length; i++) {
                checkBlock(file, i, block);
                blocks.accept(block);
            }
        }
    }

    private void checkBlock(FileChannel file, int index, ByteBuffer block) throws IOException {
        if (readBlock(file, index, block) != checksums[index]) {
            throw changed("it has other contents");
        }
    }

    SeekableByteChannel open() throws IOException {
        checkSize(Files.size(path));
        return new Reader(FileChannel.open(path));
    }

    private ByteBuffer newBlock() {
        return ByteBuffer.allocate((int) Math.min(size, BLOCK_BYTES));
    }

    /** Leaves the block ready to be read, and returns its checksum. */
    private int readBlock(FileChannel file, int index, ByteBuffer block) throws IOException {
        long start = (long) index * BLOCK_BYTES;
        block.clear().limit((int) Math.min(BLOCK_BYTES, size - start));
        while (block.hasRemaining()) {
            if (file.read(block, start + block.position()) < 0) {
                throw changed("it was cut short");
            }
        }
        checkSize(file.size());
        var checksum = new CRC32C();
        checksum.update(block.flip().duplicate());
        return (int) checksum.getValue();
    }

    private void checkSize(long now) {
        if (now != size) {
            throw changed("it had " + size + " bytes, and now has " + now);
        }
    }

    private TidewaterException changed(String how) {
        return new TidewaterException(
                ErrorCode.BAD_REQUEST,
                name + " changed while it was being loaded: " + how
                        + ". A load that has stored rows resumes only with the file as it was.");
    }

    private final class Reader implements SeekableByteChannel {
        private final FileChannel file;
        private final ByteBuffer block = newBlock();
        private int checkedBlock = -1;
        private long position;

        Reader(FileChannel file) {
            this.file = file;
        }

        @Override
        public int read(ByteBuffer into) throws IOException {
            if (position >= size) {
                return -1;
            }
            int index = (int) (position / BLOCK_BYTES);
            if (index != checkedBlock) {
                checkedBlock = -1;
                checkBlock(file, index, block);
                checkedBlock = index;
            }
            int from = (int) (position % BLOCK_BYTES);
            int count = Math.min(into.remaining(), block.limit() - from);
            into.put(block.slice(from, count));
            position += count;
            return count;
        }

        @Override
        public long position() {
            return position;
        }

        @Override
        public SeekableByteChannel position(long newPosition) {
            position = newPosition;
            return this;
        }

        @Override
        public long size() {
            return size;
        }

        @Override
        public int write(ByteBuffer from) {
            throw new NonWritableChannelException();
        }

        @Override
        public SeekableByteChannel truncate(long newSize) {
            throw new NonWritableChannelException();
        }

        @Override
        public boolean isOpen() {
            return file.isOpen();
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
