package io.tidewater.bench.data;

import io.tidewater.bench.plan.Dice;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Turns a hash into a rank {@code r} with weight {@code 1/(r+1)^skew}, in constant time.
 *
 * <p>The first ranks come from an alias table that fits in the processor's cache. Its last outcome stands for all later
 * ranks, which come from inverting the integral of the weight; that far out the two differ by parts in a billion.
 */
final class Zipf {
    private static final int HEAD = 8192;

    private final long size;
    private final double exponent;
    private final int head;
    private final double tailStart;
    private final double tailWeight;
    private final float[] keep;
    private final int[] alias;

    Zipf(long size, double skew) {
        this.size = size;
        this.exponent = 1 - skew;
        this.head = (int) Math.min(size, HEAD);
        this.tailStart = integral(head + 0.5);
        this.tailWeight = integral(size + 0.5) - tailStart;
        double[] weights = new double[head + 1];
        Arrays.setAll(weights, rank -> rank < head ? StrictMath.pow(rank + 1, -skew) : tailWeight);
        this.keep = new float[weights.length];
        this.alias = new int[weights.length];
        fillAliasTable(weights);
    }

    long rank(long hash) {
        int slot = (int) Dice.below(hash, keep.length);
        int outcome = (hash & 0xffffff) * 0x1p-24f < keep[slot] ? slot : alias[slot];
        if (outcome < head) {
            return outcome;
        }
        double position = inverse(tailStart + Dice.unit(Dice.derive(hash, 0)) * tailWeight);
        return Math.min(size - 1, Math.max(head, (long) (position - 0.5)));
    }

    private double integral(double x) {
        return exponent == 0 ? StrictMath.log(x) : StrictMath.pow(x, exponent) / exponent;
    }

    private double inverse(double area) {
        return exponent == 0 ? StrictMath.exp(area) : StrictMath.pow(area * exponent, 1 / exponent);
    }

    /** Vose's method: each light outcome's slot is topped up from a heavy one. */
    private void fillAliasTable(double[] weights) {
        double mean = Arrays.stream(weights).sum() / weights.length;
        var light = new ArrayDeque<Integer>();
        var heavy = new ArrayDeque<Integer>();
        for (int outcome = 0; outcome < weights.length; outcome++) {
            weights[outcome] /= mean;
            alias[outcome] = outcome;
            (weights[outcome] < 1 ? light : heavy).add(outcome);
        }
        while (!light.isEmpty() && !heavy.isEmpty()) {
            int slot = light.pop();
            int donor = heavy.pop();
            keep[slot] = (float) weights[slot];
            alias[slot] = donor;
            weights[donor] -= 1 - weights[slot];
            (weights[donor] < 1 ? light : heavy).add(donor);
        }
    }
}
