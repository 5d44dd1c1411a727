package io.tidewater.client.stream;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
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

/** Keeps a client, or its JVM, from ending well while rows that its writers took are not stored. Thread-safe. */
public final class OpenWriters {
    /** Writers with a batch under way, or with a failure that the application has not seen. */
    private static final Map<StreamWriter, OpenWriters> UNSETTLED = new ConcurrentHashMap<>();

    private static final JvmEnd END =
            new JvmEnd(OpenWriters::noteExit, () -> !UNSETTLED.isEmpty(), OpenWriters::storeOrFail);

    private final Duration patience;
    private final BooleanSupplier onClientsThread;

    /** The thread that would send the batches is waiting for the JVM to end. */
    private volatile boolean stranded;

    /** A wait is given up once no batch has been acknowledged for {@code patience}. */
    public OpenWriters(Duration patience, BooleanSupplier onClientsThread) {
        this.patience = patience;
        this.onClientsThread = onClientsThread;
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
        List<StreamWriter> writers = UNSETTLED.keySet().stream()
                .filter(writer -> equals(UNSETTLED.get(writer)))
                .toList();
        if (stranded) {
            stop(writers, "System.exit was called in a callback, on the thread that sends the batches");
        } else {
            awaitOrStop(writers);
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

    /** A shutdown hook may append, or let a failure go unheard. */
    void changed() {
        END.noteChange(() -> UNSETTLED.values().stream().anyMatch(client -> client.onClientsThread.getAsBoolean()));
    }

    /** The writers of a stream that have failed, or that the application may have given up waiting for. */
    static List<StreamWriter> inDoubtOn(TableDefinition table, String stream) {
        return UNSETTLED.keySet().stream()
                .filter(writer -> writer.name().equals(stream)
                        && writer.table().name().equals(table.name())
                        && writer.table().id().equals(table.id())
                        && writer.isInDoubt())
                .toList();
    }

    private void awaitOrStop(List<StreamWriter> writers) {
        var all = CompletableFuture.allOf(
                writers.stream().map(StreamWriter::newestBatch).toArray(CompletableFuture<?>[]::new));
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
        stop(writers, why);
    }

    private static void stop(List<StreamWriter> writers, String why) {
        var cause = new TidewaterException(ErrorCode.UNAVAILABLE, why);
        writers.forEach(writer -> writer.stop(cause));
    }

    private static long acknowledgedBy(List<StreamWriter> writers) {
        return writers.stream().mapToLong(StreamWriter::acknowledgedBatches).sum();
    }

    /** Runs on the thread that ends the JVM, which returns from no callback that it is in. */
    private static void noteExit() {
        Outcome.noteHandledOnThisThread();
        UNSETTLED.values().forEach(client -> client.stranded = client.onClientsThread.getAsBoolean());
    }

    /** Only a halt can still change the exit status. */
    private static void storeOrFail() {
        boolean failed = false;
        for (OpenWriters client : UNSETTLED.values().stream().distinct().toList()) {
            try {
                client.await();
            } catch (TidewaterException failure) {
                failed = true;
                System.err.println("tidewater: " + failure.getMessage());
                for (Throwable other : failure.getSuppressed()) {
                    System.err.println("tidewater: " + other.getMessage());
                }
            } catch (RuntimeException | Error broken) {
                failed = true;
                System.err.println("tidewater: rows of a writer that was left open may not be stored: " + broken);
            }
        }
        if (failed) {
            System.out.flush();
            Runtime.getRuntime().halt(1);
        }
    }
}
