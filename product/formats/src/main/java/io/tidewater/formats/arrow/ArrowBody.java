package io.tidewater.formats.arrow;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.tidewater.formats.arrow.ArrowField.Storage;
import io.tidewater.formats.batch.Budget;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.CompressionType;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.RecordBatch;

/** Hands a record batch's buffers to its fields, in schema order, decompressed and each bounded to its own bytes. */
final class ArrowBody {
    /** What holding one more buffer costs, whatever its length. */
    private static final int BUFFER_OVERHEAD = 64;

    /** Stands for the time that setting up a decompressor takes. */
    private static final int DECOMPRESSOR_OVERHEAD = 1 << 10;

    private final RecordBatch header;
    private final ByteBuffer body;
    private final Budget decompressed;
    private int nextNode;
    private int nextBuffer;
    private int nextView;

    /** One field's part of a record batch. The first buffer is the validity bitmap. */
    record Array(ArrowField field, int length, boolean hasNulls, List<ByteBuffer> buffers, List<Array> children) {
        boolean isNull(int slot) {
            return hasNulls && (buffers.isEmpty() || !bit(0, slot));
        }

        boolean bit(int buffer, int slot) {
            return ((buffers.get(buffer).get(slot >>> 3) >> (slot & 7)) & 1) != 0;
        }
    }

    ArrowBody(RecordBatch header, ByteBuffer body, Budget decompressed) {
        this.header = header;
        this.body = body;
        this.decompressed = decompressed;
    }

    Array next(ArrowField field) {
        FieldNode node = header.nodes(Objects.checkIndex(nextNode++, header.nodesLength()));
        Storage storage = field.dictionary() == null ? field.storage() : Storage.SIGNED;
        long count = storage.buffers;
        if (storage == Storage.VIEW) {
            count += header.variadicBufferCounts(Objects.checkIndex(nextView++, header.variadicBufferCountsLength()));
        }
        List<ByteBuffer> buffers = new ArrayList<>();
        for (long i = 0; i < count; i++) {
            buffers.add(nextBuffer());
        }
        List<Array> children = new ArrayList<>();
        field.children().forEach(child -> children.add(next(child)));
        boolean hasNulls = storage == Storage.NULL || node.nullCount() != 0;
        return new Array(field, Math.toIntExact(node.length()), hasNulls, buffers, children);
    }

    private ByteBuffer nextBuffer() {
        decompressed.spendBytes(BUFFER_OVERHEAD);
        Buffer place = header.buffers(Objects.checkIndex(nextBuffer++, header.buffersLength()));
        ByteBuffer bytes = body.slice(Math.toIntExact(place.offset()), Math.toIntExact(place.length()))
                .order(ByteOrder.LITTLE_ENDIAN);
        return header.compression() == null || !bytes.hasRemaining()
                ? bytes
                : decompress(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** A compressed buffer starts with its full length, or -1 if it was left as it is. */
    private ByteBuffer decompress(ByteBuffer buffer) {
        long length = buffer.getLong();
        if (length == -1) {
            return buffer.slice();
        }
        if (length == 0) {
            // Arrow's Java library writes no frame for an empty buffer.
            return ByteBuffer.allocate(0);
        }
        // Buffers may overlap, so the compressed bytes count too: they take time to read, whatever they yield.
        decompressed.spendBytes((long) DECOMPRESSOR_OVERHEAD + buffer.remaining());
        decompressed.spendBytes(length);
        if (header.compression().codec() == CompressionType.LZ4_FRAME) {
            return ByteBuffer.wrap(Lz4Frame.decompress(buffer, (int) length));
        }
        var compressed =
                new ByteArrayInputStream(buffer.array(), buffer.arrayOffset() + buffer.position(), buffer.remaining());
        try (InputStream in = new ZstdInputStreamNoFinalizer(compressed)) {
            return ByteBuffer.wrap(in.readNBytes((int) length));
        } catch (IOException e) {
            throw ArrowMessages.malformed("a buffer does not decompress (" + e.getMessage() + ")");
        }
    }
}
