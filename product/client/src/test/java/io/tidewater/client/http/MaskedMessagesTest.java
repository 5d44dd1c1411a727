package io.tidewater.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import java.io.ByteArrayOutputStream;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MaskedMessagesTest {
    @Test
    void nettysDecoderGivesBackEachPayload() {
        Random random = new Random(1);
        EmbeddedChannel server = new EmbeddedChannel(new WebSocket13FrameDecoder(true, false, FramePipe.MESSAGE_BYTES));

        for (int length : new int[] {1, 7, 8, 9, 125, 126, 127, 255, 256, 32_768, 32_769, 65_636, 262_144}) {
            byte[] payload = new byte[length];
            random.nextBytes(payload);
            server.writeInbound(MaskedMessages.of(Unpooled.copiedBuffer(payload), random));

            ByteArrayOutputStream heard = new ByteArrayOutputStream();
            for (BinaryWebSocketFrame frame = server.readInbound(); frame != null; frame = server.readInbound()) {
                assertThat(frame.isFinalFragment()).isTrue();
                heard.writeBytes(ByteBufUtil.getBytes(frame.content()));
                frame.release();
            }
            assertThat(heard.toByteArray()).isEqualTo(payload);
        }
    }
}
