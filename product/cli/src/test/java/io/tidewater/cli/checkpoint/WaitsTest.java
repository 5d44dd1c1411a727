package io.tidewater.cli.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply.Progress;
import io.tidewater.cli.terminal.Terminal;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WaitsTest {
    private static final TableName ORDERS = new TableName("shop", "orders");
    private static final TableName RETURNS = new TableName("shop", "returns");

    private final ByteArrayOutputStream out = new ByteArrayOutputStream();
    private final ByteArrayOutputStream err = new ByteArrayOutputStream();

    @Test
    void namesTheFirstUnfinishedTableAndItsLatestReason() {
        Waits waits = waits(false);
        assertThat(waits.describe(List.of(ORDERS))).isEqualTo("shop.orders is waiting for its owner to seal it");

        waits.progressed(ORDERS, 0, new Progress(Progress.State.QUEUED, 3, null, null));
        waits.progressed(RETURNS, 0, new Progress(Progress.State.FAILING, 0, "the store is full", null));
        assertThat(waits.describe(List.of(ORDERS, RETURNS)))
                .isEqualTo("shop.orders is queued behind 3 tablets (1 more table to go)");
        assertThat(waits.describe(List.of(RETURNS))).isEqualTo("shop.returns is failing to merge: the store is full");

        waits.retrying(ORDERS, 0, new TidewaterException(ErrorCode.MOVED, "ask another node"));
        assertThat(waits.describe(List.of(ORDERS))).isEqualTo("shop.orders is changing owner: ask another node");
        waits.retrying(ORDERS, 0, new TidewaterException(ErrorCode.UNAVAILABLE, "no answer"));
        assertThat(waits.describe(List.of(ORDERS))).isEqualTo("shop.orders is being retried: no answer");
    }

    @Test
    void aPersonSeesOneLineThatIsReplacedAtEveryTick() {
        Waits waits = waits(true);
        waits.progressed(ORDERS, 0, new Progress(Progress.State.RUNNING, 0, null, null));

        waits.show(List.of(ORDERS), Duration.ofMillis(200));
        waits.show(List.of(ORDERS), Duration.ofMillis(400));

        assertThat(err.toString(UTF_8))
                .containsSubsequence("\r", "200 ms: shop.orders is merging", "\r", "400 ms: shop.orders is merging")
                .doesNotContain("\n");
        assertThat(out.size()).isZero();
    }

    @Test
    void aLogGetsOnlyNewReasonsAndFewOfThose() {
        Waits waits = waits(false);
        for (int second = 1; second <= 30; second++) {
            waits.progressed(ORDERS, 0, new Progress(Progress.State.QUEUED, Math.max(1, 10 - second), null, null));
            waits.show(List.of(ORDERS), Duration.ofSeconds(second));
        }
        waits.show(List.of(), Duration.ofSeconds(31));

        assertThat(err.toString(UTF_8).lines())
                .containsExactly(
                        "2.0 s: shop.orders is queued behind 8 tablets",
                        "7.0 s: shop.orders is queued behind 3 tablets",
                        "12.0 s: shop.orders is queued behind 1 tablet");
        assertThat(out.size()).isZero();
    }

    private Waits waits(boolean personIsWatching) {
        var watched = new Terminal.Watched(personIsWatching, personIsWatching);
        return new Waits(new Terminal(InputStream.nullInputStream(), out, err, Map.of(), Clock.systemUTC(), watched));
    }
}
