package io.tidewater.bench.plan;

import io.tidewater.bench.workload.Range;

/**
 * One random choice, as a hash of the seed and of what is being chosen, so that any process can repeat it in any order.
 * The static forms work on bare hashes, for loops over rows.
 */
public record Dice(long hash) {
    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    public static Dice seeded(long seed) {
        return new Dice(derive(0, seed));
    }

    /** The choice for one numbered part of this thing. */
    public Dice of(long part) {
        return new Dice(derive(hash, part));
    }

    /** The choice for one named part of this thing. */
    public Dice of(String part) {
        long named = derive(hash, part.length());
        for (int i = 0; i < part.length(); i++) {
            named = derive(named, part.charAt(i));
        }
        return new Dice(named);
    }

    public double unit() {
        return unit(hash);
    }

    public boolean chance(double probability) {
        return unit() < probability;
    }

    /** From 0 up to, but not including, {@code bound}; 0 when that is 0. */
    public long below(long bound) {
        return below(hash, bound);
    }

    public long within(Range range) {
        return within(hash, range);
    }

    /** Output number {@code part} of SplitMix64 seeded with {@code hash}. */
    public static long derive(long hash, long part) {
        long mixed = hash + (part + 1) * GOLDEN_RATIO;
        mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }

    public static double unit(long hash) {
        return (hash >>> 11) * 0x1p-53;
    }

    public static long below(long hash, long bound) {
        return Math.unsignedMultiplyHigh(hash, bound);
    }

    public static long within(long hash, Range range) {
        long span = range.high() - range.low() + 1;
        // A span of every long overflows to zero.
        return span == 0 ? hash : range.low() + below(hash, span);
    }
}
