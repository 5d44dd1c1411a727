package io.tidewater.core.shard.state;

import java.util.ArrayList;
import java.util.List;

/**
 * Keeps logged rows in memory while other threads read them, though they may be packed or merged meanwhile. End it once the reading has
 * succeeded, and before the result counts. After a failure, do not end it: some thread may still be reading, and the collector frees
 * the rows when none is. One thread at a time may use it.
 */
public final class RowLoan {
    private final List<Slab> slabs = new ArrayList<>();
    private boolean ended;

    void add(Slab slab) {
        requireOpen();
        // A pack borrows the same few slabs for thousands of tablets.
        if (slab.isPooled() && !slabs.contains(slab)) {
            slab.hold();
            slabs.add(slab);
        }
    }

    /** Throws if any of the rows could have been overwritten during the loan. */
    public void end() {
        requireOpen();
        ended = true;
        slabs.forEach(Slab::letGo);
        slabs.clear();
    }

    void requireOpen() {
        if (ended) {
            throw new IllegalStateException("logged rows were used after their loan had ended");
        }
    }
}
