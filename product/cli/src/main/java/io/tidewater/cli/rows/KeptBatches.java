package io.tidewater.cli.rows;

import io.tidewater.api.schema.Schema;
import io.tidewater.formats.batch.SendableBatches.Encoded;
import io.tidewater.formats.file.Spool;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The first batches of a load as its check encoded them, in a temporary file, so that sending them does not parse the
 * input again. It only saves time: whatever it has no room for is read again.
 */
final class KeptBatches implements Closeable {
    private static final long MOST_BYTES = 16L << 30;

    /** The JDK copies through a native buffer of the size that it is given. */
    private static final int BYTES_AT_ONCE = 256 << 10;

    private record Kept(Schema schema, int rowCount, long position, int length) {}

    private final List<Kept> kept = new ArrayList<>();
    private @Nullable FileChannel file;
    private long room;
    private long end;
    private long rowCount;

    KeptBatches(long room) {
        this.room = room;
    }

    /** A quarter of the temporary folder's free space. A folder that is really memory gets no more than a heap would. */
    static long roomHere() {
        try {
            FileStore store = Files.getFileStore(Path.of(System.getProperty("java.io.tmpdir")));
            long most = store.type().equals("tmpfs") ? Runtime.getRuntime().maxMemory() / 4 : MOST_BYTES;
            return Math.min(most, store.getUsableSpace() / 4);
        } catch (IOException _) {
            return 0;
        }
    }

    /** How many of the load's rows it has. */
    long rowCount() {
        return rowCount;
    }

    void offer(Encoded batch) {
        byte[] bytes = batch.bytes();
        room -= bytes.length;
        if (room < 0) {
            return;
        }
        try {
            file = file == null ? Spool.empty() : file;
            for (int at = 0; at < bytes.length; ) {
                at += file.write(ByteBuffer.wrap(bytes, at, Math.min(BYTES_AT_ONCE, bytes.length - at)), end + at);
            }
        } catch (IOException _) {
            room = -1;
            return;
        }
        boolean sameSchema = !kept.isEmpty() && kept.getLast().schema().equals(batch.schema());
        kept.add(new Kept(sameSchema ? kept.getLast().schema() : batch.schema(), batch.rowCount(), end, bytes.length));
        end += bytes.length;
        rowCount += batch.rowCount();
    }

    /** Passes on the rows that it has after the first {@code skip}. */
    void read(long skip, Consumer<Encoded> sink) throws IOException {
        long left = skip;
        for (Kept batch : kept) {
            if (left < batch.rowCount()) {
                sink.accept(new Encoded(batch.schema(), batch.rowCount(), bytesOf(batch)).withoutFirst((int) left));
            }
            left = Math.max(0, left - batch.rowCount());
        }
    }

    private byte[] bytesOf(Kept batch) throws IOException {
        byte[] bytes = new byte[batch.length()];
        for (int at = 0; at < bytes.length; ) {
            var into = ByteBuffer.wrap(bytes, at, Math.min(BYTES_AT_ONCE, bytes.length - at));
            if (file == null || file.read(into, batch.position() + at) < 0) {
                throw new EOFException("the load's temporary file was cut short");
            }
            at = into.position();
        }
        return bytes;
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
