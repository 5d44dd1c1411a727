package io.tidewater.core.pack;

import java.util.List;

/**
 * The ranges of packs that one piece of a pass reads. They may lie in a buffer that the next pass will fill again, so nothing
 * that points into their blocks may be kept beyond {@link #release}.
 */
public final class FetchedRanges {
    private final List<CheckedRange> ranges;
    private Runnable onRelease;

    FetchedRanges(List<CheckedRange> ranges, Runnable onRelease) {
        this.ranges = ranges;
        this.onRelease = onRelease;
    }

    /** Ranges that have their memory to themselves. */
    public static FetchedRanges of(List<CheckedRange> ranges) {
        return new FetchedRanges(ranges, () -> {});
    }

    public List<CheckedRange> ranges() {
        return ranges;
    }

    /**
     * Says that the rows have all been copied. A pass that fails does not call it, since one of its steps may still be reading.
     * The collector then takes the buffer.
     */
    public synchronized void release() {
        onRelease.run();
        onRelease = () -> {};
    }
}
