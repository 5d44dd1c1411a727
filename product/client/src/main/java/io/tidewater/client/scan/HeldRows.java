package io.tidewater.client.scan;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A queue of batches, of which those that do not fit in memory wait in a temporary file. Any thread may close it. */
final class HeldRows implements AutoCloseable {
    private static final long MEMORY_BYTES = 64 << 20;

    private final Queue<Supplier<RowBatch>> batches = new ArrayDeque<>();
    private long memoryBytes;
    private @Nullable FileChannel file;
    private boolean fileFailed;

    synchronized void add(RowBatch batch) {
        long size = batch.sizeBytes();
        if (memoryBytes + size > MEMORY_BYTES && !fileFailed) {
            try {
                batches.add(write(batch));
                return;
            } catch (IOException noDisk) {
                fileFailed = true;
            }
        }
        memoryBytes += size;
        batches.add(() -> {
            memoryBytes -= size;
            return batch;
        });
    }

    /** Whether batches must be taken out, since there is no disk to hold them. */
    synchronized boolean overflows() {
        return memoryBytes > MEMORY_BYTES;
    }

    synchronized @Nullable RowBatch poll() {
        Supplier<RowBatch> oldest = batches.poll();
        return oldest == null ? null : oldest.get();
    }

    synchronized void clear() {
        close();
        batches.clear();
        memoryBytes = 0;
        file = null;
    }

    private Supplier<RowBatch> write(RowBatch batch) throws IOException {
        if (file == null) {
            file = FileChannel.open(Files.createTempFile("tidewater-scan", ""), READ, WRITE, DELETE_ON_CLOSE);
        }
        FileChannel channel = file;
        Schema schema = batch.schema();
        ByteBuffer bytes = BatchCodec.encodeToBuffer(batch);
        long start = channel.position();
        int length = bytes.remaining();
        while (bytes.hasRemaining()) {
            channel.write(bytes);
        }
        return () -> BatchCodec.decode(schema, read(channel, start, length));
    }

    private static byte[] read(FileChannel channel, long start, int length) {
        byte[] bytes = new byte[length];
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        try {
            while (buffer.hasRemaining()) {
                if (channel.read(buffer, start + buffer.position()) < 0) {
                    throw new EOFException();
                }
            }
        } catch (IOException e) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "the scan's temporary file is closed or unreadable", e);
        }
        return bytes;
    }

    /** Frees the disk. A batch that was on it then fails its reader. */
    @Override
    public synchronized void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            // Nothing in it is wanted any more.
        }
    }
}
