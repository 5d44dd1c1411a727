package io.tidewater.core.shard.ingest;

import io.tidewater.api.wire.Call;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.rows.RowChecker;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each stream's appends in order on their way from their arrival at a shard to its log. A stream has one queue, and every append in it
 * goes through the same {@link State states}. One rule keeps the order: an append enters a state only once the append ahead of it
 * has. So the batches of a stream are checked and uploaded side by side, and still reach the log in the order in which they came.
 *
 * <p>Most appends pass every state at once, and their streams never get a queue. Runs on the loop.
 */
public final class StreamQueues {
    /** What an append is doing, or has just done. */
    public enum State {
        ARRIVED,
        /** Its rows are being checked on another thread, or its tablet is being looked up. */
        CHECKING,
        /** It waits for memory, or for its namespace's rate limit. See {@link Admission}. */
        ADMITTING,
        /** Its rows are costly to decode, and wait for the node's one turn at that. */
        DECODING,
        /** It is judged, and goes to the store as a pack if it is large. See {@link LargeBatches}. */
        UPLOADING,
        /** Its record is handed to the log, which keeps the order from there. It then leaves the queue. */
        LOGGING;

        private State next() {
            return switch (this) {
                case ARRIVED -> CHECKING;
                case CHECKING -> ADMITTING;
                case ADMITTING -> DECODING;
                case DECODING -> UPLOADING;
                case UPLOADING -> LOGGING;
                case LOGGING -> throw new IllegalStateException("an append that is logged has left its queue");
            };
        }
    }

    /** One append in its stream's queue. */
    public abstract static class Entry {
        private final Call.Append call;
        private State state = State.ARRIVED;
        private boolean working;
        private boolean advancing;
        private boolean left;
        private @Nullable StreamId listedAs;
        private @Nullable Entry ahead;
        private @Nullable Entry behind;

        protected Entry(Call.Append call) {
            this.call = call;
        }

        /**
         * Starts the work of a state, and must not throw. That work ends, at once or later, with {@link #finish} or {@link #remove}. Only
         * logging needs neither.
         */
        protected abstract void enter(State next);

        protected final boolean isFirst() {
            return ahead == null;
        }

        private boolean mayMove() {
            return !left && !working && (ahead == null || ahead.state.compareTo(state) > 0);
        }
    }

    private record StreamId(TabletRef tablet, String stream) {
        StreamId(Call.Append call) {
            this(RowChecker.refOf(call), call.stream());
        }
    }

    /** The newest append of each stream that has any waiting. */
    private final Map<StreamId, Entry> last = new HashMap<>();

    /** Takes a new append as far as it can go. */
    public void add(Entry entry) {
        Entry ahead = last.isEmpty() ? null : last.get(new StreamId(entry.call));
        if (ahead != null) {
            entry.ahead = ahead;
            ahead.behind = entry;
            list(entry);
        }
        advance(entry);
        if (ahead == null && !entry.left) {
            list(entry);
        }
    }

    /** The append has done the work of its state. */
    public void finish(Entry entry) {
        entry.working = false;
        advance(entry);
    }

    /** The append will not be logged, so those behind it need not wait for it. Does nothing if it has left already. */
    public void remove(Entry entry) {
        if (!entry.left) {
            unlink(entry);
            advance(entry);
        }
    }

    private void list(Entry entry) {
        entry.listedAs = new StreamId(entry.call);
        last.put(entry.listedAs, entry);
    }

    /** A loop and not a recursion, since thousands of appends may wait behind one. */
    private void advance(Entry first) {
        // Work that ends at once comes back here, and leaves the next step to the loop that started it.
        for (Entry entry = first; entry != null && !entry.advancing; entry = entry.behind) {
            if (!entry.left && !entry.mayMove()) {
                return;
            }
            entry.advancing = true;
            while (entry.mayMove()) {
                entry.state = entry.state.next();
                entry.working = true;
                entry.enter(entry.state);
                if (entry.state == State.LOGGING && !entry.left) {
                    unlink(entry);
                }
            }
            entry.advancing = false;
        }
    }

    /** The entry keeps its link to the one behind, by which {@link #advance} goes on. */
    private void unlink(Entry entry) {
        entry.left = true;
        if (entry.ahead != null) {
            entry.ahead.behind = entry.behind;
        }
        if (entry.behind != null) {
            entry.behind.ahead = entry.ahead;
        } else if (entry.listedAs != null && entry.ahead != null) {
            last.put(entry.listedAs, entry.ahead);
        } else if (entry.listedAs != null) {
            last.remove(entry.listedAs);
        }
        entry.ahead = null;
    }
}
