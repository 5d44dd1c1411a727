package io.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class LedgerTest {
    private static final long LARGE_OFFSET = 1L << 46;

    @Test
    void aCommitFitsTheBrokersLimitAndUnderstatesNoTable() {
        var ledger = new Ledger(Ledger.Origin.OLD_COMMIT, LARGE_OFFSET);
        for (int n = 0; n < 5_000; n++) {
            ledger.put(table(n), LARGE_OFFSET + n);
        }
        Uuid id = new Uuid(7, 1);
        var place = new Place(2 * LARGE_OFFSET, new Cursor(2 * LARGE_OFFSET, Integer.MAX_VALUE));

        var commit = new Bookmark(id, place, ledger, new Cursor(Long.MAX_VALUE, Integer.MAX_VALUE))
                .toCommit(id.toString(), place.offset());

        assertThat(commit.metadata()).hasSizeLessThanOrEqualTo(4_096);
        Ledger read = Bookmark.of(commit, id.toString(), id).ledger();
        for (int n = 0; n < 5_000; n++) {
            assertThat(read.offsetOf(table(n), false)).isEqualTo(LARGE_OFFSET + Math.max(n, 4_799));
            assertThat(read.lists(table(n))).isEqualTo(n >= 4_800);
        }
    }

    private static TableName table(int n) {
        return TableName.parse("web.t" + n);
    }
}
