package io.tidewater.core.pack;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.core.layout.Envelope;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Bytes of a pack that have proved to be whole blocks, so that no later step need check them again. Immutable. */
public final class CheckedRange {
    private final String key;
    private final byte[] bytes;
    private final List<ByteBuffer> payloads = new ArrayList<>();

    /** Throws {@link ErrorCode#CORRUPT}, naming the pack, unless every block passes its checksum. */
    public CheckedRange(String key, byte[] bytes) {
        this.key = key;
        this.bytes = bytes;
        var blocks = ByteBuffer.wrap(bytes);
        do {
            payloads.add(Envelope.PACK_BLOCK.open(key, blocks));
        } while (blocks.hasRemaining());
    }

    String key() {
        return key;
    }

    /** The blocks as they are stored. */
    public byte[] bytes() {
        return bytes;
    }

    /** What each block's envelope holds, in a buffer that the caller may move. */
    List<ByteBuffer> payloads() {
        return payloads.stream().map(ByteBuffer::duplicate).toList();
    }
}
