package io.tidewater.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class StoreProbeTest {
    private final Bucket first = new MemoryBucket();
    private final Bucket second = new MemoryBucket();

    @Test
    void aStoreThatIgnoresPutIfAbsentIsRefused() {
        var overwriting = (Bucket) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Bucket.class},
                (_, method, arguments) -> method.getName().equals("putIfAbsent")
                        ? second.put((String) arguments[0], (byte[]) arguments[1])
                                .thenApply(_ -> true)
                        : method.invoke(second, arguments));

        assertThatThrownBy(() -> check(overwriting)).hasMessageContaining("ignores put-if-absent");
    }

    /** How a store gets its listings wrong. */
    enum Listing {
        BACKWARDS,
        EMPTY,
        EMPTY_AFTER_A_KEY,
        FROM_THE_START
    }

    @ParameterizedTest
    @EnumSource
    void aStoreWhoseListingsAreWrongIsRefused(Listing fault) {
        var mislisting = (Bucket) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Bucket.class}, (_, method, arguments) -> {
                    if (!method.getName().equals("list")) {
                        return method.invoke(second, arguments);
                    }
                    String after = fault == Listing.FROM_THE_START ? "" : (String) arguments[1];
                    return second.list((String) arguments[0], after).thenApply(page -> switch (fault) {
                        case BACKWARDS -> new Bucket.Page(page.keys().reversed(), null);
                        case EMPTY -> new Bucket.Page(List.of(), null);
                        case EMPTY_AFTER_A_KEY -> after.isEmpty() ? page : new Bucket.Page(List.of(), null);
                        case FROM_THE_START -> page;
                    });
                });

        assertThatThrownBy(() -> check(mislisting)).hasMessageContaining("does not list");
        assertThat(new BlockingBucket(second).firstKeys("")).isEmpty();
    }

    /** When a gateway that has no atomic write looks for the key. */
    enum Look {
        AT_THE_HEADERS,
        AT_THE_END_OF_THE_BODY
    }

    @ParameterizedTest
    @EnumSource
    void aStoreThatLooksAndThenWritesIsRefused(Look look) {
        var twoHaveLooked = new CompletableFuture<Boolean>();
        var looks = new AtomicInteger();
        Bucket gateway = withSlowPut((key, body, pause) -> {
            boolean absentAtFirst = second.get(key).join().isEmpty();
            return pause.get().thenCompose(_ -> {
                boolean absent = look == Look.AT_THE_HEADERS
                        ? absentAtFirst
                        : second.get(key).join().isEmpty();
                if (look == Look.AT_THE_HEADERS || looks.incrementAndGet() == 2) {
                    twoHaveLooked.complete(true);
                }
                return absent
                        ? twoHaveLooked.thenCompose(_ -> second.put(key, body)).thenApply(_ -> true)
                        : CompletableFuture.completedFuture(false);
            });
        });

        assertThatThrownBy(() -> check(gateway)).hasMessageContaining("is not atomic");
        assertThat(new BlockingBucket(second).firstKeys("")).isEmpty();
    }

    @Test
    void aStoreThatRefusesALoserAndKeepsItsBodyIsRefused() {
        Bucket careless = withSlowPut((key, body, _) -> second.putIfAbsent(key, body)
                .thenCompose(won -> second.put(key, body).thenApply(_ -> won)));

        assertThatThrownBy(() -> check(careless)).hasMessageContaining("is not atomic");
    }

    @Test
    void aRaceInWhichEveryWriteFailsIsRunAgain() {
        var puts = new AtomicInteger();
        Bucket recovering = withSlowPut((key, body, _) -> puts.incrementAndGet() <= 4
                ? CompletableFuture.failedFuture(new IOException("HTTP 500"))
                : second.put(key, body).thenApply(_ -> true));

        assertThatThrownBy(() -> check(recovering)).hasMessageContaining("is not atomic");
    }

    @Test
    void aStoreThatServesOneRequestAtATimePassesItsFirstRace() {
        var races = new HashSet<Object>();
        var turn = new AtomicReference<CompletableFuture<?>>(CompletableFuture.completedFuture(true));
        var serial = (Bucket) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Bucket.class}, (_, method, arguments) -> {
                    if (method.getName().equals("putIfAbsentSlowly")) {
                        races.add(arguments[0]);
                        var body = (CompletableFuture<?>) ((Supplier<?>) arguments[2]).get();
                        turn.set(CompletableFuture.allOf(turn.get(), body)
                                .thenCompose(_ -> first.putIfAbsent((String) arguments[0], (byte[]) arguments[1])));
                        return turn.get();
                    }
                    return method.getName().equals("get")
                            ? turn.get().thenCompose(_ -> first.get((String) arguments[0]))
                            : method.invoke(first, arguments);
                });

        check(serial);

        assertThat(races).hasSize(1);
    }

    @Test
    void nodesStartTogetherOnAStoreThatLimitsWritesToAKey() {
        // A shared key never takes a second write here. A racer's own takes one after it has refused five.
        var writes = new ConcurrentHashMap<Object, Integer>();
        var limited = (Bucket) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Bucket.class}, (_, method, arguments) -> {
                    int count = method.getName().startsWith("put") ? writes.merge(arguments[0], 1, Integer::sum) : 1;
                    return count > 1 && (count <= 6 || !arguments[0].toString().startsWith(Striping.PROBES))
                            ? CompletableFuture.failedFuture(new ThrottledException())
                            : method.invoke(first, arguments);
                });

        for (int node = 0; node < 3; node++) {
            check(limited);
            assertThat(new BlockingBucket(limited).putIfAbsent("identity", new byte[1]))
                    .isEqualTo(node == 0);
        }

        assertThat(new BlockingBucket(first).firstKeys("")).containsExactly("identity", "stripe");
    }

    @ParameterizedTest
    @CsvSource({"list, s3:ListBucket", "get, s3:ListBucket", "delete, s3:DeleteObject"})
    void aMissingPermissionIsNamedAtTheStart(String refused, String permission) {
        var limited = (Bucket) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Bucket.class},
                (_, method, arguments) ->
                        method.getName().equals(refused) && !(refused.equals("get") && arguments[0].equals("stripe"))
                                ? CompletableFuture.failedFuture(new RefusedException("HTTP 403 AccessDenied"))
                                : method.invoke(first, arguments));

        assertThatThrownBy(() -> check(limited)).hasMessageContainingAll(permission, "AccessDenied");
        assertThat(new BlockingBucket(first).firstKeys("")).isEmpty();
    }

    private interface SlowPut {
        CompletableFuture<Boolean> put(String key, byte[] body, Supplier<CompletableFuture<?>> pause);
    }

    @SuppressWarnings("unchecked")
    private Bucket withSlowPut(SlowPut slow) {
        return (Bucket) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Bucket.class},
                (_, method, arguments) -> method.getName().equals("putIfAbsentSlowly")
                        ? slow.put((String) arguments[0], (byte[]) arguments[1], (Supplier<CompletableFuture<?>>)
                                arguments[2])
                        : method.invoke(second, arguments));
    }

    private static void check(Bucket bucket) {
        StoreProbe.check(new BlockingBucket(bucket), StoreProbe.placeOf(0, 1));
    }
}
