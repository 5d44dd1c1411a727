package io.tidewater.core.pack;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.port.Block;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Bytes of a pack that have proved to be whole blocks, so that no later step need check them again. Immutable. */
public final class CheckedRange {
    private final List<Block> blocks = new ArrayList<>();

    /** Throws {@link ErrorCode#CORRUPT}, naming the pack, unless every block passes its checksum. */
    public CheckedRange(String key, byte[] bytes) {
        this(key, ByteBuffer.wrap(bytes));
    }

    CheckedRange(String key, ByteBuffer envelopes) {
        do {
            int version = Envelope.versionAt(envelopes);
            ByteBuffer payload = Envelope.PACK_BLOCK.open(key, envelopes);
            try {
                int schemaId = payload.getInt();
                Block.Form form = version == 1 ? Block.Form.FORMAT_1 : PackBuilder.FORMS.get(payload.get());
                blocks.add(new Block(schemaId, form, payload.slice()));
            } catch (RuntimeException e) {
                throw Envelope.unreadable(key, e);
            }
        } while (envelopes.hasRemaining());
    }

    public List<Block> blocks() {
        return Collections.unmodifiableList(blocks);
    }
}
