package io.tidewater.core.format.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.table.TableName;
import java.nio.ByteBuffer;

/**
 * The full name of a stream, which a {@linkplain FlatRecords flat log object} stores once for all the stream's batches in it. Equal names
 * have equal bytes, so a reader that has seen the bytes before need not parse them.
 */
public record StreamLabel(TabletRef tablet, String stream) {
    /** The tablet's index, and the lengths of the table's name and id. */
    private static final int FIXED_BYTES = 3 * Integer.BYTES;

    private static final int NO_ID = -1;

    /** At least the size of the label. UTF-8 takes up to three bytes for a {@code char}. */
    int mostBytes() {
        TableName table = tablet.table();
        String id = tablet.tableId();
        return FIXED_BYTES
                + 3 * (table.namespace().length() + 1 + table.name().length() + stream.length())
                + (id == null ? 0 : 3 * id.length());
    }

    void write(ByteBuffer out) {
        byte[] namespace = tablet.table().namespace().getBytes(UTF_8);
        byte[] name = tablet.table().name().getBytes(UTF_8);
        byte[] id = tablet.tableId() == null ? null : tablet.tableId().getBytes(UTF_8);
        out.putInt(tablet.index()).putInt(namespace.length + 1 + name.length).putInt(id == null ? NO_ID : id.length);
        out.put(namespace).put((byte) '.').put(name);
        if (id != null) {
            out.put(id);
        }
        out.put(stream.getBytes(UTF_8));
    }

    /** Reads all that remains of the buffer, and throws if that is no label. */
    static StreamLabel read(ByteBuffer in) {
        int index = in.getInt();
        int tableBytes = in.getInt();
        int idBytes = in.getInt();
        var tablet = new TabletRef(
                TableName.parse(text(in, tableBytes)), idBytes == NO_ID ? null : text(in, idBytes), index);
        return new StreamLabel(tablet, text(in, in.remaining()));
    }

    private static String text(ByteBuffer in, int length) {
        int start = in.position();
        in.position(start + length);
        return new String(in.array(), in.arrayOffset() + start, length, UTF_8);
    }
}
