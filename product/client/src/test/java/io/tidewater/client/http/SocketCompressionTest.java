package io.tidewater.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node and the peer that has dialled it. */
class SocketCompressionTest {
    private final Random random = new Random(1);
    private final End node = new End(true);
    private final End peer = new End(false);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void bytesArriveWholeAtEachFlushHoweverTheyAreCut(boolean direct) {
        node.compress();
        peer.followCompression();
        for (int length : new int[] {1, 125, 126, 32_760, 32_761, 65_536, 3_000_001}) {
            byte[] noise = new byte[length];
            random.nextBytes(noise);
            for (byte[] bytes : new byte[][] {noise, new byte[length]}) {
                send(node, bytes, peer, direct);
                assertThat(peer.taken()).isEqualTo(bytes);
                send(peer, bytes, node, direct);
                assertThat(node.taken()).isEqualTo(bytes);
            }
        }
    }

    @Test
    void aPeerCompressesOnlyOnceTheNodeHasAndThenRefersToEarlierMessages() {
        byte[] row = random.ints(500)
                .mapToObj(Integer::toHexString)
                .toList()
                .toString()
                .getBytes(UTF_8);
        node.compress();
        peer.followCompression();
        assertThat(send(peer, row, node, true)).isGreaterThan(row.length);

        send(node, new byte[] {1}, peer, true);
        send(peer, row, node, true);

        assertThat(send(peer, row, node, true)).isLessThan(row.length / 20);
        assertThat(node.taken()).hasSize(3 * row.length).endsWith(row);
    }

    @Test
    void anEndThatHasNotAgreedHangsUp() {
        peer.compress();

        send(peer, new byte[100], node, true);

        assertThat(node.channel.isOpen()).isFalse();
        assertThat(node.taken()).isEmpty();
    }

    /** Gives the count of bytes on the wire. */
    private int send(End from, byte[] bytes, End to, boolean direct) {
        from.gather(ByteBuffer.wrap(bytes));
        from.flush();
        ByteBuf wire = direct ? Unpooled.directBuffer() : Unpooled.buffer();
        for (ByteBuf message; (message = from.channel.readOutbound()) != null; message.release()) {
            wire.writeBytes(message);
        }
        while (wire.isReadable() && to.channel.isOpen()) {
            to.channel.writeInbound(wire.readRetainedSlice(Math.min(wire.readableBytes(), 1 << random.nextInt(18))));
        }
        int count = wire.writerIndex();
        wire.release();
        return count;
    }

    private static final class End extends BinarySocket {
        final EmbeddedChannel channel = new EmbeddedChannel();
        private final ByteArrayOutputStream read = new ByteArrayOutputStream();

        End(boolean atNode) {
            super(atNode);
            channel.pipeline().addLast(this);
        }

        @Override
        protected void read(ByteBuffer bytes) {
            byte[] copy = new byte[bytes.remaining()];
            bytes.get(copy);
            read.writeBytes(copy);
        }

        byte[] taken() {
            byte[] bytes = read.toByteArray();
            read.reset();
            return bytes;
        }
    }
}
