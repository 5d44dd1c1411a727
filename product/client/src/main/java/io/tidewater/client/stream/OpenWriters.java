package io.tidewater.client.stream;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Keeps a client, or its JVM, from ending well while rows that its writers took are not stored. Thread-safe. */
public final class OpenWriters {
    /** Writers with a batch under way, or with a failure that the application has not seen. */
    private static final Map<StreamWriter, OpenWriters> UNSETTLED = new ConcurrentHashMap<>();

    private static final JvmEnd END = new JvmEnd(OpenWriters::storeOrFail);

    private final Duration patience;

    /** A wait is given up once no batch has been acknowledged for {@code patience}. */
    public OpenWriters(Duration patience) {
        this.patience = patience;
    }

    void track(StreamWriter writer, boolean unsettled) {
        if (unsettled) {
            UNSETTLED.put(writer, this);
        } else {
            UNSETTLED.remove(writer);
        }
    }

    /** Waits for the batches so far, and throws if any may not be stored and the application does not know. */
    public void await() {
        await(() -> false, () -> false);
    }

    private void await(BooleanSupplier leftToApplication, BooleanSupplier judgedLater) {
        List<StreamWriter> writers = UNSETTLED.keySet().stream()
                .filter(writer -> equals(UNSETTLED.get(writer)))
                .toList();
        awaitOrStop(writers, leftToApplication);
        if (judgedLater.getAsBoolean()) {
            return;
        }
        List<TidewaterException> failures = writers.stream()
                .map(StreamWriter::takeUnseenFailure)
                .filter(Objects::nonNull)
                .toList();
        if (!failures.isEmpty()) {
            failures.stream().skip(1).forEach(failures.get(0)::addSuppressed);
            throw failures.get(0);
        }
    }

    /** Another shutdown hook may append after this class's own has run. */
    void appended() {
        END.checkAgainBeforeThisThreadEnds();
    }

    /** Runs a wait of the application for a writer. One that a shutdown hook begins is not cut short. */
    public <T> T whileApplicationWaits(Supplier<T> wait) {
        return END.during(wait);
    }

    private void awaitOrStop(List<StreamWriter> writers, BooleanSupplier leftToApplication) {
        var all = CompletableFuture.allOf(
                writers.stream().map(StreamWriter::flush).toArray(CompletableFuture<?>[]::new));
        String why = "no batch was acknowledged for " + patience.toMillis() / 1000.0 + " s";
        long before;
        do {
            before = acknowledgedBy(writers);
            try {
                all.get(TimeUnit.NANOSECONDS.convert(patience), TimeUnit.NANOSECONDS);
                return;
            } catch (ExecutionException keptByItsWriter) {
                return;
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
                why = "the wait was interrupted";
                break;
            } catch (TimeoutException slow) {
                // It goes on for as long as batches are acknowledged.
            }
        } while (acknowledgedBy(writers) > before);
        if (leftToApplication.getAsBoolean()) {
            // Nothing tells whether the waiting thread is a hook. If it is not, the JVM ends now.
            System.err.println("tidewater: rows are not stored yet, and the program is waiting for them: " + why);
            return;
        }
        var cause = new TidewaterException(ErrorCode.UNAVAILABLE, why);
        writers.forEach(writer -> writer.stop(cause));
    }

    private static long acknowledgedBy(List<StreamWriter> writers) {
        return writers.stream().mapToLong(StreamWriter::acknowledgedBatches).sum();
    }

    /** Only a halt can still change the exit status. */
    private static void storeOrFail() {
        boolean failed = false;
        for (OpenWriters client : UNSETTLED.values().stream().distinct().toList()) {
            try {
                client.await(END::applicationIsWaiting, END::aHookIsWaiting);
            } catch (TidewaterException failure) {
                failed = true;
                System.err.println("tidewater: " + failure.getMessage());
                for (Throwable other : failure.getSuppressed()) {
                    System.err.println("tidewater: " + other.getMessage());
                }
            }
        }
        if (failed) {
            System.out.flush();
            Runtime.getRuntime().halt(1);
        }
    }
}
