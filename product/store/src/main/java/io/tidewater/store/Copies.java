package io.tidewater.store;

/**
 * Bounds the second copies that one bucket's writes, or its reads, have under way. A copy helps a request that has stalled alone. Where
 * none is answered on time, as behind a narrow link, it only takes its share of that link. So the first copy is a trial, and each
 * further one needs a recent answer that came on time. Runs on the scheduler. See journal/decisions/store/a-narrow-store.md.
 */
final class Copies {
    private long answersOnTime;
    private int underWay;

    /** An attempt was answered before it was due for a copy. */
    void answeredOnTime() {
        answersOnTime++;
    }

    /** The present moment, for {@link #hasRoom}. */
    long mark() {
        return answersOnTime;
    }

    /** Whether one more request may have copies, by the answers since the mark. */
    boolean hasRoom(long mark) {
        return underWay <= answersOnTime - mark;
    }

    void begin() {
        underWay++;
    }

    void end() {
        underWay--;
    }
}
