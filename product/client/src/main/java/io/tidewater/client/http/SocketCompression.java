package io.tidewater.client.http;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * One Zstandard stream each way on a connection between nodes. A message has too few rows to compress well alone, so each refers
 * to those before it. journal/decisions/control/zones.md has the settings that were tried. Confined to the connection's thread.
 */
final class SocketCompression implements AutoCloseable {
    private static final int LEVEL = 1;

    /** Each end of a connection keeps so many bytes, as a power of two, outside the heap. */
    private static final int WINDOW_LOG = 19;

    private static final int PIECE_BYTES = 64 << 10;

    /** The library streams only between direct buffers. Reading may lead to writing, so the two have their own. */
    private record Scratch(ByteBuffer in, ByteBuffer out) {
        Scratch() {
            this(ByteBuffer.allocateDirect(PIECE_BYTES), ByteBuffer.allocateDirect(PIECE_BYTES));
        }
    }

    private static final ThreadLocal<Scratch> WRITING = ThreadLocal.withInitial(Scratch::new);
    private static final ThreadLocal<Scratch> READING = ThreadLocal.withInitial(Scratch::new);

    private final ZstdCompressCtx compressor =
            new ZstdCompressCtx().setLevel(LEVEL).setWindowLog(WINDOW_LOG);
    private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
    private boolean closed;

    /** Replaces the readable bytes, of which there are at most 32 KiB, with all that the other end needs to restore them. */
    void compress(ByteBuf message) {
        Scratch scratch = WRITING.get();
        ByteBuffer out = scratch.out.clear();
        ByteBuffer in = direct(message.nioBuffer(), scratch);
        if (!compressor.compressDirectByteBufferStream(out, in, EndDirective.FLUSH)) {
            throw new IllegalStateException("a message of " + message.readableBytes() + " bytes did not fit");
        }
        message.writerIndex(message.readerIndex()).writeBytes(out.flip());
    }

    /** Takes any piece of the stream, and lends {@code reader} the bytes that it completes. */
    void decompress(ByteBuffer bytes, Consumer<ByteBuffer> reader) {
        Scratch scratch = READING.get();
        while (!closed && bytes.hasRemaining()) {
            int count = Math.min(bytes.remaining(), PIECE_BYTES);
            int limit = bytes.limit();
            int end = bytes.position() + count;
            ByteBuffer in = direct(bytes.limit(end), scratch);
            for (boolean full = false; !closed && (full || in.hasRemaining()); ) {
                ByteBuffer out = scratch.out.clear();
                decompressor.decompressDirectByteBufferStream(out, in);
                full = !out.hasRemaining();
                if (out.flip().hasRemaining()) {
                    reader.accept(out);
                }
            }
            bytes.limit(limit).position(end);
        }
    }

    private static ByteBuffer direct(ByteBuffer bytes, Scratch scratch) {
        return bytes.isDirect() ? bytes : scratch.in.clear().put(bytes).flip();
    }

    @Override
    public void close() {
        closed = true;
        compressor.close();
        decompressor.close();
    }
}
