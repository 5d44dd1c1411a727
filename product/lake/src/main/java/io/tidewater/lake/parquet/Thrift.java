package io.tidewater.lake.parquet;

import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Writes Parquet's structures to a sink. Parquet's own helpers set up a protocol for each, which takes longer than a small one. */
final class Thrift {
    private final TCompactProtocol protocol;

    Thrift(ByteSink out) {
        try {
            protocol = new TCompactProtocol(new TIOStreamTransport(out));
        } catch (TException e) {
            throw new IllegalStateException(e);
        }
    }

    static byte[] encode(TBase<?, ?> structure, int likelyBytes) {
        var bytes = new ByteSink(likelyBytes);
        new Thrift(bytes).write(structure);
        return bytes.toArray();
    }

    void write(TBase<?, ?> structure) {
        try {
            structure.write(protocol);
        } catch (TException e) {
            throw new IllegalStateException(e);
        }
    }
}
