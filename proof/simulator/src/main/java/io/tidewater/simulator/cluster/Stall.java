package io.tidewater.simulator.cluster;

import io.tidewater.simulator.check.Promise;

/** A promise of progress that was broken. Unlike other failures, it leaves a cluster whose rows can still be audited. */
public final class Stall extends AssertionError {
    private static final long serialVersionUID = 1;

    Stall(Promise promise, String how) {
        super(promise + ": " + how);
    }
}
