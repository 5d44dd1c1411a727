package io.tidewater.client.stream;

import io.tidewater.api.error.TidewaterException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** A checkpoint, seal or scan that waits its turn behind its own client's batches, without holding a thread. */
final class ReadAfterWrites<T> {
    private final Supplier<CompletableFuture<T>> read;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final AtomicBoolean failed = new AtomicBoolean();

    ReadAfterWrites(Supplier<CompletableFuture<T>> read) {
        this.read = read;
    }

    CompletableFuture<T> start(List<StreamWriter> writers) {
        var left = new AtomicInteger(writers.size());
        for (StreamWriter writer : writers) {
            writer.lossBeforeRead().thenAccept(loss -> {
                if (loss.isPresent()) {
                    fail(writer, loss.get());
                } else if (left.decrementAndGet() == 0 && !result.isDone()) {
                    begin();
                }
            });
        }
        return result;
    }

    private void fail(StreamWriter writer, TidewaterException loss) {
        if (!result.isDone() && !failed.getAndSet(true)) {
            writer.noteLossThrown();
            result.completeExceptionally(loss);
        }
    }

    private void begin() {
        CompletableFuture<T> reading;
        try {
            reading = read.get();
        } catch (RuntimeException refused) {
            result.completeExceptionally(refused);
            return;
        }
        result.whenComplete((value, thrown) -> reading.cancel(false));
        reading.whenComplete((value, thrown) -> {
            if (thrown != null) {
                result.completeExceptionally(thrown);
            } else if (!result.complete(value) && value instanceof Closeable unwanted) {
                close(unwanted);
            }
        });
    }

    private static void close(Closeable response) {
        try {
            response.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
