package io.tidewater.bench.history;

import org.jspecify.annotations.Nullable;

/**
 * What one read of one table found.
 *
 * @param wrongRows rows with a value other than the one that was written
 * @param firstWrong describes one of them
 */
public record Sighting(RowIds ids, long wrongRows, @Nullable String firstWrong) {
    /** As if one read had found both. A row that is in both counts as a repeat. */
    public Sighting plus(Sighting other) {
        var both = new RowIds.Builder();
        both.addAll(ids);
        both.addAll(other.ids);
        return new Sighting(
                both.build(), wrongRows + other.wrongRows, firstWrong != null ? firstWrong : other.firstWrong);
    }
}
