package io.tidewater.lake.parquet;

/**
 * Zstandard frames that hold their bytes as they are (RFC 8878, section 3.1.1). A column chunk has one codec, so this is how
 * a page that is not compressed can lie beside those that a pack has compressed.
 */
final class RawFrames {
    private static final int MAGIC = 0xFD2FB528;
    private static final int HAS_FOUR_BYTE_SIZE = 0x80;
    private static final int BLOCK_BITS = 17;
    private static final int WINDOW_OF_ONE_BLOCK = (BLOCK_BITS - 10) << 3;

    private RawFrames() {}

    static void write(ByteSink source, ByteSink out) {
        out.writeInt(MAGIC);
        out.write(HAS_FOUR_BYTE_SIZE);
        out.write(WINDOW_OF_ONE_BLOCK);
        out.writeInt(source.size());
        int at = 0;
        do {
            int length = Math.min(1 << BLOCK_BITS, source.size() - at);
            boolean isLast = at + length == source.size();
            int header = (length << 3) | (isLast ? 1 : 0);
            out.write(header);
            out.write(header >> 8);
            out.write(header >> 16);
            out.write(source.array(), at, length);
            at += length;
        } while (at < source.size());
    }
}
