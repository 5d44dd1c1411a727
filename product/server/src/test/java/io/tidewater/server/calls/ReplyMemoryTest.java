package io.tidewater.server.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.memory.Budget;
import io.tidewater.server.access.Grant;
import io.tidewater.server.access.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Replies that their readers do not take leave room for others of the same token. */
class ReplyMemoryTest {
    private static final long REPLY_BYTES = 256 << 10;
    private static final Grant READER = new Grant(Map.of("ml", Role.READ), "a reader");
    private static final Reply LISTING = new Reply.Streams(List.of());

    private final List<Budget.Share> shares = new ArrayList<>();

    @AfterEach
    void release() {
        shares.forEach(Budget.Share::release);
    }

    @Test
    void descriptionsOfOneTableHoldUpNoOthers() {
        Supplier<Budget.Share> ofWide = () -> ReplyMemory.shareOf(READER, TableName.parse("ml.wide"));
        fill(ofWide);
        assertThat(ReplyMemory.await(kept(ofWide.get()), REPLY_BYTES)).isNotDone();

        Budget.Share other = kept(ReplyMemory.shareOf(READER, TableName.parse("ml.other")));
        assertThat(ReplyMemory.await(other, REPLY_BYTES)).isCompletedWithValue(true);
        assertThat(fits(ReplyMemory.shareOf(READER))).isTrue();
    }

    @Test
    void aFrozenPeerLeavesRoomForAnothersLargeReply() {
        while (fitsForPeer("frozen", REPLY_BYTES)) {
            assertThat(shares.size() * REPLY_BYTES).isLessThanOrEqualTo(ReplyMemory.MOST_BYTES);
        }

        assertThat(fitsForPeer("healthy", ReplyMemory.MOST_BYTES / 3)).isTrue();
    }

    @Test
    void aFrozenPeersVeryLargeReplyLeavesRoomForAnother() {
        fitsForPeer("frozen", ReplyMemory.MOST_BYTES * 2 / 5);

        assertThat(fitsForPeer("healthy", ReplyMemory.MOST_BYTES * 2 / 5)).isTrue();
        assertThat(fitsForPeer("third", ReplyMemory.MOST_BYTES * 2 / 5)).isFalse();
    }

    @Test
    void aClientGainsNoRoomByOpeningConnections() {
        fill(() -> ReplyMemory.shareOf(READER, "first", LISTING));

        assertThat(fits(ReplyMemory.shareOf(READER, "second", LISTING))).isFalse();
    }

    private void fill(Supplier<Budget.Share> next) {
        while (fits(next.get())) {
            assertThat(shares.size() * REPLY_BYTES).isLessThanOrEqualTo(ReplyMemory.MOST_BYTES / 2);
        }
    }

    private boolean fits(Budget.Share share) {
        return ReplyMemory.tryAdd(kept(share), REPLY_BYTES);
    }

    private boolean fitsForPeer(Object connection, long bytes) {
        return ReplyMemory.tryAdd(kept(ReplyMemory.shareOf(Grant.EVERYTHING, connection, LISTING)), connection, bytes);
    }

    private Budget.Share kept(Budget.Share share) {
        shares.add(share);
        return share;
    }
}
