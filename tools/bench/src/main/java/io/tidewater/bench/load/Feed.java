package io.tidewater.bench.load;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.bench.data.RowMaker;
import io.tidewater.bench.history.AckLog;
import io.tidewater.bench.plan.Stream;
import io.tidewater.client.stream.StreamWriter;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends one stream's appends as they fall due, and notes their acknowledgements. An append that cannot be sent yet
 * takes no memory, since its rows are made only when the writer has room. Thread-safe.
 */
final class Feed {
    private final Stream stream;
    private final int maxBatchRows;
    private final Stage stage;
    private final RowMaker maker;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    /** Also the lock for both, so that the client's thread never waits for rows to be made. */
    private final AckLog.Writer acks;

    private final Appends unacknowledged;

    private Appends unsent;
    private int flushesDue;
    private @Nullable StreamWriter writer;
    private boolean awaitingRoom;

    /** How many times its job has vanished. What an earlier life's client reports is ignored. */
    private volatile int life;

    Feed(Stream stream, int maxBatchRows, Stage stage) {
        this.stream = stream;
        this.maxBatchRows = maxBatchRows;
        this.stage = stage;
        this.maker = stage.dataset().makerOf(stream.table());
        this.acks = new AckLog.Writer(stream.number());
        this.unacknowledged = new Appends(stream, maxBatchRows, 0);
        this.unsent = new Appends(stream, maxBatchRows, 0);
        acknowledge(0);
    }

    Stream stream() {
        return stream;
    }

    /** Completes when every row is acknowledged, or the stream has failed for good. */
    CompletableFuture<Void> ended() {
        return ended;
    }

    AckLog acks() {
        synchronized (acks) {
            return acks.log();
        }
    }

    /** Sends through this writer once it is open, from the first unacknowledged or replayed row that is not stored. */
    void attach(CompletableFuture<StreamWriter> opening, long replayFromMicros) {
        int openedIn = life;
        opening.thenAcceptAsync(opened -> resume(opened, openedIn, replayFromMicros), Thread::startVirtualThread)
                .exceptionally(thrown -> fail(openedIn, thrown));
    }

    synchronized void detach() {
        life = life + 1;
        writer = null;
        awaitingRoom = false;
    }

    synchronized void fallDue(int flushes) {
        flushesDue = flushes;
        send();
    }

    private synchronized void resume(StreamWriter opened, int openedIn, long replayFromMicros) {
        if (openedIn != life) {
            return;
        }
        long stored = opened.nextOffset();
        long acknowledged = acknowledge(stored);
        String cursor = stored == 0 ? null : Long.toString(stored);
        if (stored != acknowledged || !Objects.equals(cursor, opened.cursor())) {
            // Reported here, because a replay could put the rows back before any read misses them.
            String message = "it opened at offset %d with the cursor %s, after %d rows were acknowledged"
                    .formatted(stored, opened.cursor(), acknowledged);
            stage.recorder().fail(what(), new TidewaterException(ErrorCode.CORRUPT, message));
        }
        long replayFrom = Math.min(acknowledged, stream.rowsDueBefore(replayFromMicros));
        unsent = new Appends(stream, maxBatchRows, Math.max(stored, replayFrom));
        writer = opened;
        send();
    }

    private void send() {
        int sentIn = life;
        while (writer != null && !awaitingRoom && !unsent.atEnd() && unsent.flush() < flushesDue) {
            CompletableFuture<Void> room = writer.whenReady();
            if (!room.isDone()) {
                awaitingRoom = true;
                room.thenRunAsync(() -> roomMade(sentIn), Thread::startVirtualThread);
                return;
            }
            long end = unsent.end();
            try {
                RowBatch rows = maker.make(stream, unsent.flush(), unsent.start(), (int) (end - unsent.start()));
                writer.append(rows, Long.toString(end)).whenComplete((_, thrown) -> answered(sentIn, end, thrown));
                unsent.advance();
            } catch (RuntimeException refused) {
                writer = null;
                fail(sentIn, refused);
            }
        }
    }

    private synchronized void roomMade(int awaitedIn) {
        if (awaitedIn == life) {
            awaitingRoom = false;
            send();
        }
    }

    private void answered(int sentIn, long end, @Nullable Throwable thrown) {
        if (thrown == null) {
            acknowledge(end);
        } else {
            fail(sentIn, thrown);
        }
    }

    /** Notes every append up to this offset, and gives the number of rows that are now acknowledged. */
    private long acknowledge(long offset) {
        synchronized (acks) {
            long now = stage.clock().micros();
            for (; !unacknowledged.atEnd() && unacknowledged.end() <= offset; unacknowledged.advance()) {
                acks.add(unacknowledged.flush(), unacknowledged.end(), now);
            }
            if (unacknowledged.atEnd()) {
                ended.complete(null);
            }
            return unacknowledged.start();
        }
    }

    private @Nullable Void fail(int failedIn, Throwable thrown) {
        if (failedIn == life && ended.complete(null)) {
            stage.recorder().fail(what(), thrown);
        }
        return null;
    }

    private String what() {
        return stream.table().name() + ": " + stream.name();
    }
}
