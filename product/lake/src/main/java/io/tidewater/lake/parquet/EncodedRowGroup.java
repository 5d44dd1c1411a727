package io.tidewater.lake.parquet;

import java.io.IOException;
import org.apache.parquet.format.RowGroup;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** A row group's part of a footer, kept as the bytes that it will be, which are far smaller than its objects. */
final class EncodedRowGroup extends RowGroup {
    private static final long serialVersionUID = 1;

    private final byte[] encoded;

    EncodedRowGroup(RowGroup group) throws IOException {
        var bytes = new ByteSink(64 * (group.columns.size() + 1));
        try {
            group.write(new TCompactProtocol(new TIOStreamTransport(bytes)));
        } catch (TException e) {
            throw new IOException(e);
        }
        encoded = bytes.toArray();
        setNum_rows(group.num_rows);
        setFile_offset(group.file_offset);
    }

    int sizeBytes() {
        return encoded.length;
    }

    @Override
    public void write(TProtocol out) throws TException {
        out.getTransport().write(encoded);
    }
}
