package io.tidewater.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Singles out some requests for a chosen treatment, until it is lifted. Scenarios use rules in place of chance. */
public final class Rule<R, T> {
    private final Predicate<R> matches;
    private final T treatment;
    private final List<Runnable> held = new ArrayList<>();
    private boolean lifted;
    private int hits;

    Rule(Predicate<R> matches, T treatment) {
        this.matches = matches;
        this.treatment = treatment;
    }

    /** How many requests it has met. */
    public int hits() {
        return hits;
    }

    /** Lets new requests pass, while those that it holds stay held. */
    public void stopMatching() {
        lifted = true;
    }

    /** Lets new requests pass, and releases those that it holds. */
    public void lift() {
        lifted = true;
        held.forEach(Runnable::run);
        held.clear();
    }

    /** Releases up to this many of those that it has held longest, and gives the number that it still holds. */
    public int release(int count) {
        List<Runnable> oldest = held.subList(0, Math.min(count, held.size()));
        List<Runnable> released = List.copyOf(oldest);
        oldest.clear();
        released.forEach(Runnable::run);
        return held.size();
    }

    boolean takes(R request) {
        if (lifted || !matches.test(request)) {
            return false;
        }
        hits++;
        return true;
    }

    T treatment() {
        return treatment;
    }

    void hold(Runnable rest) {
        held.add(rest);
    }
}
