package io.tidewater.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

        assertThatThrownBy(() -> StoreProbe.check(List.of(first, overwriting)))
                .hasMessageContaining("ignores put-if-absent");
    }

    @ParameterizedTest
    @CsvSource({"list, s3:ListBucket", "get, s3:ListBucket", "delete, s3:DeleteObject"})
    void aMissingPermissionIsNamedAtTheStart(String refused, String permission) {
        var limited = (Bucket) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Bucket.class},
                (_, method, arguments) ->
                        method.getName().equals(refused) && !(refused.equals("get") && arguments[0].equals("stripe"))
                                ? CompletableFuture.failedFuture(new IOException("HTTP 403 AccessDenied"))
                                : method.invoke(first, arguments));

        assertThatThrownBy(() -> StoreProbe.check(List.of(limited)))
                .hasMessageContainingAll(permission, "AccessDenied");
    }

    @Test
    void bucketsAfterTheFirstAreTestedSideBySide() {
        var bothAsked = new CountDownLatch(2);
        Function<Bucket, Bucket> waitingForTheOther = real -> (Bucket) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Bucket.class}, (_, method, arguments) -> {
                    bothAsked.countDown();
                    assertThat(bothAsked.await(1, TimeUnit.MINUTES)).isTrue();
                    return method.invoke(real, arguments);
                });
        List<Bucket> stripes =
                List.of(first, waitingForTheOther.apply(second), waitingForTheOther.apply(new MemoryBucket()));

        assertThatNoException().isThrownBy(() -> StoreProbe.check(stripes));
    }

    @Test
    void everyNodeMustListTheSameBucketsInTheSameOrder() {
        StoreProbe.check(List.of(first, second));

        assertThatNoException().isThrownBy(() -> StoreProbe.check(List.of(first, second)));
        assertThatThrownBy(() -> StoreProbe.check(List.of(second, first)))
                .hasMessageContaining("first used as bucket 2 of 2, but is given as bucket 1 of 2");
        assertThatThrownBy(() -> StoreProbe.check(List.of(first))).hasMessageContaining("bucket 1 of 1");
    }
}
