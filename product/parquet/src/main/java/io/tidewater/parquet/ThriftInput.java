package io.tidewater.parquet;

import java.io.IOException;
import java.io.InputStream;
import shaded.parquet.org.apache.thrift.TConfiguration;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;
import shaded.parquet.org.apache.thrift.transport.TEndpointTransport;
import shaded.parquet.org.apache.thrift.transport.TTransportException;

/** Feeds Thrift from a stream. The library's own way would bring a logging library into every client. */
final class ThriftInput extends TEndpointTransport {
    private static final TConfiguration ANY_SIZE =
            TConfiguration.custom().setMaxMessageSize(Integer.MAX_VALUE).build();

    private final InputStream in;

    private ThriftInput(InputStream in) throws TTransportException {
        super(ANY_SIZE);
        this.in = in;
    }

    /** It makes no room for a text or a list longer than {@code longest}, whatever damaged bytes state. */
    static TProtocol of(InputStream in, long longest) throws TTransportException {
        return new TCompactProtocol(new ThriftInput(in), longest, longest);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws TTransportException {
        try {
            int count = in.read(into, offset, length);
            if (count < 0) {
                throw new TTransportException(TTransportException.END_OF_FILE);
            }
            return count;
        } catch (IOException e) {
            throw new TTransportException(e);
        }
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        throw new UnsupportedOperationException("it only reads");
    }

    @Override
    public boolean isOpen() {
        return true;
    }

    @Override
    public void open() {}

    @Override
    public void close() {}
}
