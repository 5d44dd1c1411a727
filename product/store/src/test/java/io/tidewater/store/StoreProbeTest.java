package io.tidewater.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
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

        assertThatThrownBy(() -> check(overwriting)).hasMessageContaining("ignores put-if-absent");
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
    }

    private static void check(Bucket bucket) {
        StoreProbe.check(new BlockingBucket(bucket), StoreProbe.placeOf(0, 1));
    }
}
