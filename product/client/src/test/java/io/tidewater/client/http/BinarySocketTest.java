package io.tidewater.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both ends, against Netty's codec. */
class BinarySocketTest {
    private static final int[] LENGTHS = {0, 1, 7, 8, 125, 126, 127, 32_768, 65_535, 65_536, 300_001};

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readsMessagesHoweverTheyAreCutAndAnswersPingsBetweenTheirParts(boolean atNode) {
        var end = new End(atNode);
        var sent = new ByteArrayOutputStream();
        for (int length : LENGTHS) {
            byte[] start = bytes(length);
            byte[] rest = bytes(length);
            byte[] ping = bytes(Math.min(length, 125));
            sent.writeBytes(start);
            sent.writeBytes(rest);

            end.receive(new BinaryWebSocketFrame(false, 0, Unpooled.copiedBuffer(start)));
            end.receive(new PingWebSocketFrame(Unpooled.copiedBuffer(ping)));
            end.receive(new PongWebSocketFrame(Unpooled.copiedBuffer(ping)));
            end.receive(new ContinuationWebSocketFrame(true, 0, Unpooled.copiedBuffer(rest)));

            assertThat(ByteBufUtil.getBytes(((PongWebSocketFrame) end.written()).content()))
                    .isEqualTo(ping);
        }
        assertThat(end.read.toByteArray()).isEqualTo(sent.toByteArray());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void writesWhatAnotherImplementationReads(boolean atNode) {
        var end = new End(atNode);
        for (int length : LENGTHS) {
            byte[] bytes = bytes(length);
            end.gather(ByteBuffer.wrap(Arrays.copyOfRange(bytes, 0, length / 3)));
            end.gather(ByteBuffer.wrap(Arrays.copyOfRange(bytes, length / 3, length)));
            end.flush();

            ByteBuf arrived = Unpooled.buffer();
            while (arrived.readableBytes() < length) {
                arrived.writeBytes(((BinaryWebSocketFrame) end.written()).content());
            }
            assertThat(ByteBufUtil.getBytes(arrived)).isEqualTo(bytes);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "a close, 888000000000, 1000",
        "no mask, 820141, 1002",
        "an extension's bit, c2810000000041, 1002",
        "an unknown kind, 83810000000041, 1002",
        "a ping in parts, 09810000000041, 1002",
        "a long ping, 89fe007e00000000, 1002",
        "a negative length, 82ff800000000000000100000000, 1002",
        "the rest of no message, 80810000000041, 1002",
        "a message within another, 028000000000, 1002",
        "text, 81810000000041, 1003"
    })
    void aNodeClosesWithAStatusAndReadsNoMore(String what, String hex, int status) {
        var end = new End(true);

        end.channel.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex + "82810000000041")));

        assertThat(((CloseWebSocketFrame) end.written()).statusCode()).as(what).isEqualTo(status);
        assertThat(end.channel.isOpen()).isFalse();
        assertThat(end.read.size()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void damagedMessagesAreReadAsFarAsNettyReadsThemAndEndWhereItRefusesThem(boolean atNode) {
        int refused = 0;
        for (int round = 0; round < Integer.getInteger("rounds", 10_000); round++) {
            byte[] wire = someMessages(atNode);
            for (int changes = random.nextInt(3); changes > 0; changes--) {
                wire[random.nextInt(wire.length)] ^= (byte) (1 << random.nextInt(8));
            }
            var whole = new End(atNode);
            var cut = new End(atNode);
            whole.channel.writeInbound(Unpooled.copiedBuffer(wire));
            ByteBuf lent = Unpooled.copiedBuffer(wire);
            cut.receive(lent);

            var expected = new ByteArrayOutputStream();
            nettyRefuses(atNode, wire, expected);
            // Netty judges a header by its first two bytes, and we wait for the other twelve.
            boolean ends = nettyRefuses(
                    atNode, Arrays.copyOf(wire, Math.max(0, wire.length - 12)), new ByteArrayOutputStream());
            String shown = HexFormat.of().formatHex(wire);
            assertThat(lent.refCnt()).as(shown).isZero();
            assertThat(cut.read.toByteArray()).as(shown).isEqualTo(whole.read.toByteArray());
            assertThat(Arrays.copyOf(cut.read.toByteArray(), expected.size()))
                    .as(shown)
                    .isEqualTo(expected.toByteArray());
            assertThat(ends && cut.channel.isOpen()).as(shown).isFalse();
            refused += ends ? 1 : 0;
            whole.channel.finishAndReleaseAll();
            cut.channel.finishAndReleaseAll();
        }
        assertThat(refused).isGreaterThan(200);
    }

    /** Most are short, so that damage often falls on a header. */
    private byte[] someMessages(boolean masked) {
        var sender = new EmbeddedChannel(new WebSocket13FrameEncoder(masked ? random::nextInt : null));
        var wire = new ByteArrayOutputStream();
        boolean within = false;
        for (int frames = 1 + random.nextInt(6); frames > 0; frames--) {
            ByteBuf payload = Unpooled.wrappedBuffer(bytes(random.nextInt(random.nextInt(10) == 0 ? 300 : 4)));
            boolean last = random.nextBoolean();
            if (payload.readableBytes() <= 125 && random.nextInt(4) == 0) {
                sender.writeOutbound(last ? new PingWebSocketFrame(payload) : new PongWebSocketFrame(payload));
            } else {
                sender.writeOutbound(
                        within
                                ? new ContinuationWebSocketFrame(last, 0, payload)
                                : new BinaryWebSocketFrame(last, 0, payload));
                within = !last;
            }
            for (ByteBuf part = sender.readOutbound(); part != null; part = sender.readOutbound()) {
                wire.writeBytes(ByteBufUtil.getBytes(part));
                part.release();
            }
        }
        return wire.toByteArray();
    }

    private static boolean nettyRefuses(boolean atNode, byte[] wire, ByteArrayOutputStream read) {
        var netty = new EmbeddedChannel(new WebSocket13FrameDecoder(atNode, false, Integer.MAX_VALUE));
        boolean ends = false;
        try {
            netty.writeInbound(Unpooled.copiedBuffer(wire));
        } catch (CorruptedWebSocketFrameException refusal) {
            // A length in more bytes than it needs is the sender's fault, but its meaning is plain. Nor is any too
            // long.
            ends = !refusal.getMessage().matches(".*(minimal length|Max frame length).*");
        }
        boolean over = false;
        for (WebSocketFrame frame = netty.readInbound(); frame != null; frame = netty.readInbound()) {
            over |= frame instanceof TextWebSocketFrame || frame instanceof CloseWebSocketFrame;
            if (!over && (frame instanceof BinaryWebSocketFrame || frame instanceof ContinuationWebSocketFrame)) {
                read.writeBytes(ByteBufUtil.getBytes(frame.content()));
            }
            frame.release();
        }
        netty.finishAndReleaseAll();
        return ends || over;
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private final class End extends BinarySocket {
        final ByteArrayOutputStream read = new ByteArrayOutputStream();
        final EmbeddedChannel channel = new EmbeddedChannel(this);
        private final EmbeddedChannel other;

        End(boolean atNode) {
            super(atNode);
            other = new EmbeddedChannel(
                    new WebSocket13FrameEncoder(atNode), new WebSocket13FrameDecoder(!atNode, false, 1 << 20));
        }

        @Override
        protected void read(ByteBuffer bytes) {
            while (bytes.hasRemaining()) {
                read.write(bytes.get());
            }
        }

        void receive(WebSocketFrame frame) {
            other.writeOutbound(frame);
            for (ByteBuf bytes = other.readOutbound(); bytes != null; bytes = other.readOutbound()) {
                receive(bytes);
            }
        }

        void receive(ByteBuf bytes) {
            while (bytes.isReadable() && channel.isOpen()) {
                int cut = 1 + random.nextInt(1 << random.nextInt(12));
                channel.writeInbound(bytes.readRetainedSlice(Math.min(cut, bytes.readableBytes())));
            }
            bytes.release();
        }

        WebSocketFrame written() {
            for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
                other.writeInbound(bytes);
            }
            return other.readInbound();
        }
    }
}
