package io.tidewater.spark;

import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transaction in which a table notes that it has the write with some text. Most texts get a transaction of their own. A
 * query's batches would use up the table's names, so 10,000 of them share one, whose cursor begins with a bit for each.
 *
 * <p>The rest of the cursor is the {@linkplain Once#evidence evidence} of the last write. That is enough for a query, since Spark
 * replays only its last batch.
 *
 * @param bit is null if the transaction is this write's alone
 */
record OnceNote(String name, @Nullable Integer bit) {
    private static final int BATCHES_PER_NAME = 10_000;

    /** Leading zeros stay with the text, so no two texts give the same name and bit. */
    private static final Pattern NUMBER = Pattern.compile("[1-9][0-9]{0,17}|0(?![0-9])");

    /** The note is shared if the text holds the batch's id. */
    static OnceNote of(String text, @Nullable String batchId) {
        return NUMBER.matcher(text)
                .results()
                .filter(number -> number.group().equals(batchId))
                .map(number -> shared(text, number))
                .reduce(alone(text), (earlier, later) -> later);
    }

    /**
     * Looks wherever a text may be noted, since its earlier write may have been in a query and this one not, or the reverse.
     *
     * @param cursors are the table's, by their transactions' names
     */
    static Optional<OnceNote> find(String text, Map<String, String> cursors) {
        return Stream.concat(
                        Stream.of(alone(text)), NUMBER.matcher(text).results().map(number -> shared(text, number)))
                .filter(note -> note.isIn(cursors.get(note.name)))
                .findFirst();
    }

    private static OnceNote alone(String text) {
        return new OnceNote("spark/once/" + text, null);
    }

    private static OnceNote shared(String text, MatchResult number) {
        long batch = Long.parseLong(number.group());
        long first = batch - batch % BATCHES_PER_NAME;
        String range = "{" + first + ".." + (first + BATCHES_PER_NAME - 1) + "}";
        String name = "spark/each/" + text.substring(0, number.start()) + range + text.substring(number.end());
        return new OnceNote(name, (int) (batch - first));
    }

    boolean isShared() {
        return bit != null;
    }

    private boolean isIn(@Nullable String cursor) {
        return cursor != null && (bit == null || bitsOf(cursor).get(bit));
    }

    /** The transaction's cursor once it has this write too. */
    String addedTo(@Nullable String cursor, List<String> evidence) {
        String writes = "done";
        if (bit != null) {
            BitSet bits = cursor == null ? new BitSet() : bitsOf(cursor);
            bits.set(bit);
            writes = Base64.getEncoder().encodeToString(bits.toByteArray());
        }
        return writes + " " + String.join(" ", evidence);
    }

    static List<String> evidenceIn(String cursor) {
        return Stream.of(cursor.split(" ", -1)).skip(1).toList();
    }

    private static BitSet bitsOf(String cursor) {
        return BitSet.valueOf(Base64.getDecoder().decode(cursor.split(" ", 2)[0]));
    }
}
