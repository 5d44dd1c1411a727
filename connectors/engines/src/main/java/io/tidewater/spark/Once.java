package io.tidewater.spark;

import io.tidewater.client.Tidewater;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a table notes that it has the write with some text. Most texts get a transaction's name of their own. Those of a query's
 * epochs would use the names up, so they share one, whose cursor has a bit for each. A cursor ends in the id of the first query, if any,
 * to write a text that holds its epoch's number.
 *
 * @param bit is null if the name is this write's alone
 */
record Once(String name, @Nullable Integer bit) {
    private static final int EPOCHS_PER_NAME = 10_000;

    /** Leading zeros stay with the text, so no two texts give the same name and bit. */
    private static final Pattern NUMBER = Pattern.compile("[1-9][0-9]{0,17}|0(?![0-9])");

    /** @param epoch the one that the write is part of, if it belongs to a query */
    static Once of(String text, @Nullable String epoch) {
        return NUMBER.matcher(text)
                .results()
                .filter(number -> number.group().equals(epoch))
                .map(number -> shared(text, number))
                .reduce(alone(text), (earlier, later) -> later);
    }

    /** Looks wherever a text may be noted, since its earlier write may have been in a query and this one not, or the reverse. */
    static boolean isNotedAnywhere(String text, Tidewater client, String table) {
        List<Once> places = Stream.concat(
                        Stream.of(alone(text)), NUMBER.matcher(text).results().map(number -> shared(text, number)))
                .toList();
        return client.listTransactions(table).stream()
                .anyMatch(stored -> places.stream()
                        .anyMatch(place -> place.name.equals(stored.name()) && place.isIn(stored.cursor())));
    }

    private static Once alone(String text) {
        return new Once("spark/once/" + text, null);
    }

    private static Once shared(String text, MatchResult number) {
        long epoch = Long.parseLong(number.group());
        long first = epoch - epoch % EPOCHS_PER_NAME;
        String range = "{" + first + ".." + (first + EPOCHS_PER_NAME - 1) + "}";
        return new Once("spark/each/" + text.substring(0, number.start()) + range + text.substring(number.end()), (int)
                (epoch - first));
    }

    boolean isIn(@Nullable String cursor) {
        return cursor != null && (bit == null || bitsOf(cursor).get(bit));
    }

    /** A new query counts its epochs from 0 again, so the same text may stand for other rows. */
    boolean isFromAnotherQuery(@Nullable String cursor, @Nullable String query) {
        String first = queryOf(cursor);
        return isIn(cursor) && first != null && query != null && !first.equals(query);
    }

    String addedTo(@Nullable String cursor, @Nullable String query) {
        if (bit == null) {
            return query == null ? "done" : "done " + query;
        }
        BitSet bits = cursor == null ? new BitSet() : bitsOf(cursor);
        bits.set(bit);
        String first = queryOf(cursor) == null ? query : queryOf(cursor);
        return Base64.getEncoder().encodeToString(bits.toByteArray()) + (first == null ? "" : " " + first);
    }

    private static @Nullable String queryOf(@Nullable String cursor) {
        return cursor == null || !cursor.contains(" ") ? null : cursor.substring(cursor.indexOf(' ') + 1);
    }

    private static BitSet bitsOf(String cursor) {
        return BitSet.valueOf(Base64.getDecoder().decode(cursor.split(" ", 2)[0]));
    }
}
