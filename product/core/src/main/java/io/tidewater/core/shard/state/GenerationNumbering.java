package io.tidewater.core.shard.state;

import java.util.List;

/**
 * How a table's generations are numbered in tickets and receipts. A log that was wound back seals the same generations
 * again with other rows, so from then on clients see them raised by a base that is above every earlier ticket.
 */
public record GenerationNumbering(long base) {
    static final GenerationNumbering FIRST = new GenerationNumbering(0);

    /** No tablet seals so many generations in a millisecond, and the numbers stay exact as doubles. */
    private static final long PER_MILLISECOND = 1000;

    /** Keeps two numberings apart even if the clock was wrong for one of them. */
    private static final long LEAST_STEP = 1L << 32;

    /** For a new table. An incarnation is 0, or the time at which a loss was accepted. */
    static GenerationNumbering firstIn(long incarnation) {
        return new GenerationNumbering(incarnation * PER_MILLISECOND);
    }

    /** From the clock, since a restored backup knows nothing of the numberings that followed it. */
    GenerationNumbering next(long nowMillis) {
        return new GenerationNumbering(Math.max(base + LEAST_STEP, nowMillis * PER_MILLISECOND));
    }

    /** Whether a shown generation is so far above another that it can only be from a later numbering. */
    public static boolean isRenumbered(long shown, long shownBefore) {
        return shown - shownBefore >= LEAST_STEP / 2;
    }

    /** 0 says that a tablet never had rows, which means the same in every numbering. */
    public long shown(long generation) {
        return generation == 0 ? 0 : base + generation;
    }

    public List<Long> shown(List<Long> generations) {
        return base == 0 ? generations : generations.stream().map(this::shown).toList();
    }

    /** Whether none of these is from an earlier numbering. */
    public boolean includes(List<Long> shown) {
        return shown.stream().noneMatch(generation -> generation > 0 && generation <= base);
    }

    public List<Long> stored(List<Long> shown) {
        return base == 0
                ? shown
                : shown.stream()
                        .map(generation -> generation > 0 ? generation - base : generation)
                        .toList();
    }
}
