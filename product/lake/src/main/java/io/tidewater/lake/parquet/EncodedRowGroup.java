package io.tidewater.lake.parquet;

import org.apache.parquet.format.RowGroup;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;

/** A row group's part of a footer, kept as the bytes that it will be, which are far smaller than its objects. */
final class EncodedRowGroup extends RowGroup {
    private static final long serialVersionUID = 1;

    private final byte[] encoded;

    EncodedRowGroup(RowGroup group) {
        encoded = Thrift.encode(group, 128 * (group.columns.size() + 1));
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
