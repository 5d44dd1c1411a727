package io.tidewater.client.stream;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One client's writers that have a batch under way, or a loss that the program has not settled. The client's reads,
 * its {@code close} and the JVM's end wait for them. Thread-safe.
 */
public final class OpenWriters {
    /** The addresses that the client was given. */
    private final Set<String> seeds;

    private final Duration patience;
    private final BooleanSupplier onClientsThread;
    private final boolean guardsEnd;
    private final Set<StreamWriter> unsettled = new LinkedHashSet<>();

    /** The thread that would send the batches is waiting for the JVM to end. */
    private volatile boolean stranded;

    private OpenWriters(List<String> seeds, Duration patience, BooleanSupplier onClientsThread, boolean guardsEnd) {
        this.seeds = Set.copyOf(seeds);
        this.patience = patience;
        this.onClientsThread = onClientsThread;
        this.guardsEnd = guardsEnd;
    }

    /** A wait at an end is given up once no batch has been acknowledged for {@code patience}. */
    public static OpenWriters storedAtEnd(List<String> seeds, Duration patience, BooleanSupplier onClientsThread) {
        ExitHook.install();
        return new OpenWriters(seeds, patience, onClientsThread, true);
    }

    /** For a program that accounts for every batch itself. */
    public static OpenWriters abandonedAtEnd() {
        return new OpenWriters(List.of(), Duration.ZERO, () -> false, false);
    }

    synchronized void track(StreamWriter writer, boolean isUnsettled) {
        if (isUnsettled) {
            unsettled.add(writer);
        } else {
            unsettled.remove(writer);
        }
        if (unsettled.isEmpty()) {
            ExitHook.CLIENTS.remove(this);
        } else if (guardsEnd) {
            ExitHook.CLIENTS.add(this);
        }
    }

    private synchronized List<StreamWriter> unsettled() {
        return List.copyOf(unsettled);
    }

    boolean inCallback() {
        return onClientsThread.getAsBoolean() || ExitHook.inLateStage();
    }

    boolean hasSeedsOf(OpenWriters other) {
        return seeds.equals(other.seeds);
    }

    Duration patience() {
        return patience;
    }

    boolean guardsEnd() {
        return guardsEnd;
    }

    /** Whether a batch that is queued now might be dropped by the JVM's end. */
    boolean isTooLateToQueue() {
        return guardsEnd && ExitHook.jvmIsEnding();
    }

    /**
     * Starts a read once the batches that are queued for its tables now are stored, and fails instead if one is not.
     * Cancelling the future cancels the read, and takes no batch back.
     */
    public <T> CompletableFuture<T> afterQueued(Collection<TableName> tables, Supplier<CompletableFuture<T>> read) {
        List<StreamWriter> writers = unsettled();
        if (!writers.isEmpty()) {
            Set<TableName> wanted = Set.copyOf(tables);
            writers = writers.stream()
                    .filter(writer -> wanted.contains(writer.table().name()))
                    .toList();
        }
        return writers.isEmpty() ? read.get() : new ReadAfterWrites<>(read).start(writers);
    }

    /** The writers that have a batch under way or an unsettled loss, in this client and in all that guard the JVM's end. */
    List<StreamWriter> unsettledInAnyClient() {
        return Stream.concat(Stream.of(this), guardsEnd ? ExitHook.CLIENTS.stream() : Stream.empty())
                .distinct()
                .flatMap(client -> client.unsettled().stream())
                .toList();
    }

    /**
     * Waits for the batches so far, and throws the losses that have not been thrown yet. That does not settle them. A callback
     * cannot wait, and leaves this to the JVM's end.
     */
    public void close() {
        if (!guardsEnd || inCallback()) {
            return;
        }
        List<StreamWriter> writers = unsettled();
        awaitOrStop(writers, writers.stream().map(StreamWriter::newestBatch).toList());
        List<TidewaterException> losses = new ArrayList<>();
        for (StreamWriter writer : unsettled()) {
            writer.unthrownLoss().ifPresent(loss -> {
                losses.add(loss);
                writer.noteLossThrown();
            });
        }
        if (!losses.isEmpty()) {
            losses.stream().skip(1).forEach(losses.get(0)::addSuppressed);
            throw losses.get(0);
        }
    }

    void noteExitOnThisThread() {
        stranded = inCallback();
    }

    List<TidewaterException> lossesAtExit() {
        List<StreamWriter> writers = unsettled();
        awaitOrStop(writers, writers.stream().map(StreamWriter::newestOwedBatch).toList());
        return unsettled().stream().flatMap(writer -> writer.loss().stream()).toList();
    }

    /** Waits for these batches of the writers', and fails the writers if they stall. */
    void awaitOrStop(List<StreamWriter> writers, List<CompletableFuture<Long>> batches) {
        var all = CompletableFuture.allOf(batches.toArray(CompletableFuture<?>[]::new));
        String why = "no batch was acknowledged for " + patience.toMillis() / 1000.0 + " s";
        for (long before = -1; acknowledgedBy(writers) > before; ) {
            if (stranded) {
                why = "System.exit was called in a callback, on the thread that sends the batches";
                break;
            }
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
        }
        var cause = new TidewaterException(ErrorCode.UNAVAILABLE, why);
        writers.forEach(writer -> writer.stop(cause));
    }

    private static long acknowledgedBy(List<StreamWriter> writers) {
        return writers.stream().mapToLong(StreamWriter::acknowledgedBatches).sum();
    }
}
