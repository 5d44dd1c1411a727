package io.tidewater.client.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.scan.FileSource;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.table.TableName;
import io.tidewater.client.fake.FakeClock;
import io.tidewater.client.files.Store;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.client.http.HttpTransport;
import io.tidewater.client.stream.OpenWriters;
import io.tidewater.protocol.routing.Router;
import io.tidewater.protocol.routing.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CancelledScanTest {
    @Test
    void aCancelledScanStopsAskingForRoutes() {
        var clock = new FakeClock(1);
        var sent = new AtomicInteger();
        Transport down = (address, calls) -> {
            sent.incrementAndGet();
            return CompletableFuture.failedFuture(new TidewaterException(ErrorCode.UNAVAILABLE, "down"));
        };
        try (var transport = new HttpTransport(HttpOptions.defaults())) {
            var opening = new Scans(
                            new Router(List.of("a"), down, clock),
                            transport,
                            OpenWriters.abandonedAtEnd(),
                            new Store(FileSource.STORE, null))
                    .open(TableName.parse("web.clicks"), ScanRequest.all());
            CompletableFuture.runAsync(() -> {}, transport.scheduler()).join();
            clock.runFor(Duration.ofSeconds(10));
            assertThat(sent.get()).isPositive();

            opening.cancel(false);
            clock.runFor(Duration.ofSeconds(10));
            sent.set(0);
            clock.runFor(Duration.ofMinutes(1));

            assertThat(sent.get()).isZero();
        }
    }
}
