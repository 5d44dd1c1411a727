package io.tidewater.core.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BudgetTest {
    private static final long MIB = 1 << 20;

    private final Budget budget = new Budget(120 * MIB, 1_000_000);
    private final List<Budget.Share> granted = new ArrayList<>();

    private Budget.Share ask(String table, long bytes) {
        Budget.Share share = budget.shareOf(table);
        share.ask(bytes, () -> granted.add(share));
        return share;
    }

    private void flood(String table) {
        for (int i = 0; i < 200; i++) {
            ask(table, MIB);
        }
    }

    @Test
    void aStreamsFirstBatchPassesTheBacklogsWithinABound() {
        for (int table = 0; table < 200; table++) {
            ask("behind " + table, MIB);
        }

        assertThat(budget.shareOf("behind 0").tryAhead(MIB)).isFalse();
        int ahead = 0;
        while (budget.shareOf("resumed " + ahead).tryAhead(MIB)) {
            ahead++;
        }

        assertThat(ahead).isPositive();
        assertThat(budget.bytes()).isEqualTo(150 * MIB);
    }

    @Test
    void anAskBehindManyThatDoNotFitIsStillGranted() {
        for (int table = 0; table < 119; table++) {
            ask("holder " + table, MIB);
        }
        for (int table = 0; table < 500; table++) {
            ask("large " + table, 20 * MIB);
        }
        Budget.Share small = ask("small", MIB);

        List.copyOf(granted.subList(0, 8)).forEach(Budget.Share::release);

        assertThat(granted).contains(small);
    }

    @Test
    void tablesThatAreStuckLeaveRoomForAnother() {
        flood("stuck");
        assertThat(budget.bytes()).isEqualTo(60 * MIB);
        flood("also stuck");
        assertThat(budget.bytes()).isEqualTo(90 * MIB);

        Budget.Share other = ask("healthy", 10 * MIB);

        assertThat(granted).contains(other);
        assertThatThrownBy(() -> budget.shareOf("stuck").addBytes(1))
                .hasFieldOrPropertyWithValue("code", ErrorCode.BUSY);
    }

    @Test
    void oneCallLargerThanTheBudgetGetsThroughANodeThatIsNearlyEmpty() {
        Budget.Share small = ask("other", 40 * MIB);
        Budget.Share huge = ask("huge", 200 * MIB);
        assertThat(granted).containsExactly(small);

        small.release();

        assertThat(granted).containsExactly(small, huge);
    }

    @Test
    void largeAsksThatSmallOnesKeepPassingGetInOneAtATime() {
        var small = new ArrayDeque<Budget.Share>();
        var tables = new AtomicInteger();
        while (small.size() < 80) {
            small.add(ask("small" + tables.getAndIncrement(), MIB));
        }
        Budget.Share first = ask("first", 40 * MIB);
        Budget.Share second = ask("second", 40 * MIB);
        Runnable turnOver = () -> {
            for (int i = 0; i < 300; i++) {
                small.remove().release();
                small.add(ask("small" + tables.getAndIncrement(), MIB));
                assertThat(granted).contains(small.getLast());
            }
        };

        turnOver.run();
        assertThat(granted).contains(first).doesNotContain(second);

        first.release();
        turnOver.run();
        assertThat(granted).contains(second);
    }

    @Test
    void largeRequestsThatAreSentAgainGetInOneAtATime() {
        Runnable turnOver = fillWithSmallRequests(80, 80);
        assertThat(send("first", 40)).isEmpty();
        assertThat(send("second", 40)).isEmpty();
        assertThat(send("first", 40)).as("nothing has come free").isEmpty();

        turnOver.run();
        assertThat(send("newcomer", 40)).isEmpty();
        Budget.Share first = send("first", 40).orElseThrow();
        turnOver.run();
        assertThat(send("second", 40)).isEmpty();

        first.release();
        assertThat(send("first", 40)).as("it has had its turn").isEmpty();
        assertThat(send("second", 40)).isPresent();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 30})
    void aLargeRequestGetsPastItsOwnTablesSmallOnes(int writers) {
        Runnable turnOver = fillWithSmallRequests(writers, 1);
        assertThat(send("small0", 60)).isEmpty();

        turnOver.run();

        assertThat(send("small0", 60)).isPresent();
    }

    @Test
    void aStuckTableGetsNothingBesideTheBudget() {
        assertThat(send("stuck", 10)).isPresent();
        Runnable turnOver = fillWithSmallRequests(70, 70);
        assertThat(send("stuck", 40)).isEmpty();

        turnOver.run();

        assertThat(send("stuck", 40)).isEmpty();
    }

    /** Gives what replaces them, one by one, until thrice the budget has come free. */
    private Runnable fillWithSmallRequests(int count, int tables) {
        var small = new ArrayDeque<Budget.Share>();
        var sent = new AtomicInteger();
        Runnable add = () ->
                small.add(send("small" + sent.getAndIncrement() % tables, 1).orElseThrow());
        while (small.size() < count) {
            add.run();
        }
        return () -> {
            for (int i = 0; i < 300; i++) {
                small.remove().release();
                add.run();
            }
        };
    }

    /** As a body arrives over HTTP. Gives nothing if it is refused. */
    private Optional<Budget.Share> send(String table, int mebibytes) {
        Budget.Share share = budget.shareOf(table).retriedAs(table);
        try {
            share.expect(mebibytes * MIB);
            for (int i = 0; i < mebibytes; i++) {
                share.addBytes(MIB);
            }
            return Optional.of(share);
        } catch (TidewaterException busy) {
            share.release();
            return Optional.empty();
        }
    }

    @Test
    void whateverIsAskedAndGivenUpEverythingElseIsGrantedAndNothingStaysHeld() {
        var random = new Random(1);
        var waiting = new ArrayList<Budget.Share>();
        for (int step = 0; step < 5_000; step++) {
            waiting.add(ask("table" + random.nextInt(5), random.nextLong(1L << random.nextInt(26))));
            if (random.nextInt(4) > 0) {
                Budget.Share ended = waiting.remove(random.nextInt(waiting.size()));
                ended.release();
                granted.remove(ended);
            }
        }
        while (!granted.isEmpty()) {
            waiting.remove(granted.getFirst());
            granted.removeFirst().release();
        }

        assertThat(waiting).isEmpty();
        assertThat(budget.bytes()).isZero();
    }
}
