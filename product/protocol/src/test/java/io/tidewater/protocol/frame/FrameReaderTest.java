package io.tidewater.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameReaderTest {
    private static final TableName CLICKS = TableName.parse("web.clicks");
    private static final List<Frame> OF_A_CLIENT = List.of(
            new Frame.Request(1, new Call.Seal(CLICKS, null, 0, true)),
            new Frame.Bind(7, new Call.Append(CLICKS, "t", 0, "s", 1, 0, 0, 0, null, RowFormat.ARROW, new byte[0])),
            new Frame.Append(2, 7, 10, 3, "Zürich", new byte[] {1, 2, 3}),
            new Frame.Append(-3, 1023, 13, 4, null, new byte[0]),
            new Frame.Append(4, 7, 13, 5, "", new byte[] {4}),
            new Frame.Ask(5, 7, 1 << 20),
            new Frame.Cancel(5),
            new Frame.Ping(6));
    private static final Reply.Routes ROUTES = new Reply.Routes(List.of(), List.of("a"), List.of("a1"), "ours");
    private static final List<Frame> OF_A_NODE = List.of(
            new Frame.Hello("a", 100, ROUTES),
            new Frame.Answer(1, new Reply.Done()),
            new Frame.Answer(2, new Reply.Appended(13)),
            new Frame.Answer(2, new Reply.Appended(13, true, null)),
            new Frame.Go(5),
            new Frame.Allowance(65_536),
            new Frame.News(ROUTES),
            new Frame.Alive(0));

    private final Random random = new Random(1);
    private final List<Frame> read = new ArrayList<>();

    /** Holds no large body, as a full node would not. */
    private final FrameReader.Sink sink = new FrameReader.Sink() {
        @Override
        public void receive(Frame frame) {
            read.add(frame instanceof Frame.Append append ? append.kept() : frame);
        }

        @Override
        public boolean mayHold(int id, int bytes) {
            return false;
        }
    };

    @Test
    void appendsThatComeWholeAreReadInPlace() {
        List<Frame> appends = OF_A_CLIENT.subList(2, 5);
        byte[] bytes = bytesOf(FrameCodec.CBOR, appends);
        ByteBuffer socket = ByteBuffer.allocateDirect(bytes.length).put(bytes).flip();

        new FrameReader(FrameCodec.CBOR, true, read::add).feed(socket);

        assertThat(read).isEqualTo(appends);
        assertThat(read).allMatch(frame -> ((Frame.Append) frame).rows().isDirect());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void framesSurviveBeingCutAnywhere(boolean atNode) {
        List<Frame> frames = atNode ? OF_A_CLIENT : OF_A_NODE;
        for (FrameCodec codec : List.of(FrameCodec.CBOR, FrameCodec.json())) {
            for (int round = 0; round < 50; round++) {
                read.clear();
                FrameReader reader = feedInPieces(codec, atNode, bytesOf(codec, frames));

                assertThat(read)
                        .usingRecursiveComparison()
                        .ignoringFields("bytes")
                        .isEqualTo(frames);
                assertThat(reader.isMidFrame()).isFalse();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void damagedBytesGiveFramesOrARefusalAndNothingElse(boolean atNode) {
        int refused = 0;
        for (int round = 0; round < 20_000; round++) {
            FrameCodec codec = round % 2 == 0 ? FrameCodec.CBOR : FrameCodec.json();
            byte[] bytes = bytesOf(codec, atNode ? OF_A_CLIENT : OF_A_NODE);
            for (int changes = 1 + random.nextInt(4); changes > 0; changes--) {
                bytes[random.nextInt(bytes.length)] = (byte) (random.nextBoolean() ? random.nextInt() : -1);
            }
            read.clear();
            try {
                feedInPieces(codec, atNode, bytes);
            } catch (TidewaterException refusal) {
                assertThat(refusal.code()).isEqualTo(ErrorCode.BAD_REQUEST);
                refused++;
            }
            assertThat(read).doesNotContainNull();
        }
        assertThat(refused).isBetween(1_000, 19_000);
    }

    @Test
    void aBodyThatIsNotHeldIsSkippedAndTheNextFrameIsRead() {
        var large = new Frame.Append(1, 0, 0, 1, null, new byte[FrameReader.SMALL_BYTES]);

        feedInPieces(FrameCodec.CBOR, true, bytesOf(FrameCodec.CBOR, List.of(large, new Frame.Ping(2))));

        assertThat(read).containsExactly(new Frame.Ping(2));
    }

    @Test
    void aFramePastTheLimitIsRefusedByItsHeader() {
        byte[] header = ByteBuffer.allocate(9)
                .putInt(Limits.MAX_REQUEST_BYTES + 1)
                .put((byte) 1)
                .array();

        assertThatThrownBy(() -> feedInPieces(FrameCodec.CBOR, true, header)).hasMessageContaining("too long");
    }

    private FrameReader feedInPieces(FrameCodec codec, boolean atNode, byte[] bytes) {
        var reader = new FrameReader(codec, atNode, sink);
        for (int at = 0; at < bytes.length; ) {
            int end = Math.min(bytes.length, at + random.nextInt(40));
            reader.feed(ByteBuffer.wrap(Arrays.copyOfRange(bytes, at, end)));
            at = end;
        }
        return reader;
    }

    private static byte[] bytesOf(FrameCodec codec, List<Frame> frames) {
        var bytes = new ByteArrayOutputStream();
        frames.forEach(frame -> codec.encode(frame, bytes::writeBytes));
        return bytes.toByteArray();
    }
}
