package io.tidewater.formats.arrow;

import com.google.flatbuffers.FlatBufferBuilder;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.formats.batch.BatchWriter;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.RecordBatch;

/** Writes an Arrow IPC stream, uncompressed, with one record batch for each batch. */
public final class ArrowWriter implements BatchWriter {
    private static final byte[] PADDING = new byte[8];

    private final DataOutputStream out;
    private final Schema schema;

    public ArrowWriter(OutputStream out, Schema schema) throws IOException {
        this.out = new DataOutputStream(new BufferedOutputStream(out));
        this.schema = schema;
        FlatBufferBuilder header = new FlatBufferBuilder();
        writeMessage(header, MessageHeader.Schema, new ArrowSchemaWriter(header).schema(schema.fields()), List.of());
    }

    @Override
    public void write(RowBatch batch) throws IOException {
        ArrowBuffers body = new ArrowBuffers(schema.fields(), batch.columns());
        FlatBufferBuilder header = new FlatBufferBuilder();

        // Flatbuffers are built back to front.
        RecordBatch.startNodesVector(header, body.nodes().size());
        body.nodes().reversed().forEach(node -> FieldNode.createFieldNode(header, node.length(), node.nullCount()));
        int nodes = header.endVector();
        RecordBatch.startBuffersVector(header, body.buffers().size());
        long offset = bodyLength(body.buffers());
        for (ByteBuffer buffer : body.buffers().reversed()) {
            offset -= padded(buffer.limit());
            Buffer.createBuffer(header, offset, buffer.limit());
        }
        int recordBatch = RecordBatch.createRecordBatch(header, batch.rowCount(), nodes, header.endVector(), 0, 0);
        writeMessage(header, MessageHeader.RecordBatch, recordBatch, body.buffers());
    }

    @Override
    public void finish() throws IOException {
        writePrefix(0);
        out.flush();
    }

    private void writeMessage(FlatBufferBuilder header, byte type, int content, List<ByteBuffer> body)
            throws IOException {
        header.finish(Message.createMessage(header, MetadataVersion.V5, type, content, bodyLength(body), 0));
        byte[] bytes = header.sizedByteArray();
        writePrefix(padded(bytes.length));
        writePadded(ByteBuffer.wrap(bytes));
        for (ByteBuffer buffer : body) {
            writePadded(buffer);
        }
        out.flush();
    }

    private void writePrefix(int headerLength) throws IOException {
        out.writeInt(ArrowMessages.CONTINUATION);
        out.writeInt(Integer.reverseBytes(headerLength));
    }

    private void writePadded(ByteBuffer bytes) throws IOException {
        out.write(bytes.array(), bytes.arrayOffset(), bytes.limit());
        out.write(PADDING, 0, padded(bytes.limit()) - bytes.limit());
    }

    private static long bodyLength(List<ByteBuffer> buffers) {
        return buffers.stream().mapToLong(buffer -> padded(buffer.limit())).sum();
    }

    private static int padded(int length) {
        return (length + 7) & -8;
    }
}
