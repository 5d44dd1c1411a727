package io.tidewater.server.http;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Bounds what unanswered requests hold, so that overload ends in {@code busy} and not in a full heap. Thread-safe. */
public final class Admission {
    /** Bodies above this share only three quarters of the budget, so that a bulk load cannot shut out small appends. */
    private static final int SMALL_BODY_BYTES = 1 << 20;

    private final long maxBytes;
    private final int maxWaiting;
    private final AtomicLong bytes = new AtomicLong();
    private final AtomicLong waiting = new AtomicLong();
    private final LongAdder refusals = new LongAdder();

    public Admission(long maxBytes, int maxWaiting) {
        this.maxBytes = maxBytes;
        this.maxWaiting = maxWaiting;
    }

    public long bytes() {
        return bytes.get();
    }

    public long waiting() {
        return waiting.get();
    }

    public long refusals() {
        return refusals.sum();
    }

    Share newShare() {
        return new Share();
    }

    private TidewaterException busy(String why) {
        refusals.increment();
        return new TidewaterException(ErrorCode.BUSY, "the node " + why + "; send this request again shortly");
    }

    /** What one request holds. Each method fails as {@link ErrorCode#BUSY} when there is no room. */
    final class Share {
        private long heldBytes;
        private int heldPlaces;
        private boolean released;

        /** Only looks, because a sender who announces a body and then stalls must not hold memory for it. */
        synchronized void expect(long more) {
            long others = bytes.get() - heldBytes;
            long own = heldBytes + more;
            long bound = own > SMALL_BODY_BYTES ? maxBytes - maxBytes / 4 : maxBytes;
            // A node with little in flight takes any body, or one larger than the budget could retry for ever.
            if (more > 0 && others > maxBytes / 4 && others + own > bound) {
                throw busy("holds " + others + " bytes of other requests (request-memory)");
            }
        }

        synchronized void addBytes(int more) {
            if (!released) {
                expect(more);
                bytes.addAndGet(more);
                heldBytes += more;
            }
        }

        synchronized void addPlaces(int more) {
            if (!released) {
                heldPlaces += more;
                long total = waiting.addAndGet(more);
                if (total > maxWaiting && total > heldPlaces) {
                    throw busy("has " + maxWaiting + " calls waiting (waiting-requests)");
                }
            }
        }

        synchronized void release() {
            if (!released) {
                released = true;
                bytes.addAndGet(-heldBytes);
                waiting.addAndGet(-heldPlaces);
            }
        }
    }
}
