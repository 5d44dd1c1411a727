package io.tidewater.spark;

import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a table notes that it has the write with some text. Most texts get a transaction's name of their own. Those of a query's
 * epochs would use the names up, so they share one, whose cursor has a bit for each. After a blank, a cursor names the query that last wrote
 * a text that holds its epoch's number, or each that may have, and then that write's digest. Any other text's cursor lists its possible epochs as {@code ;QUERY@7;}.
 *
 * @param bit is null if the name is this write's alone
 */
record Once(String name, @Nullable Integer bit) {
    private static final int EPOCHS_PER_NAME = 10_000;

    /** Leading zeros stay with the text, so no two texts give the same name and bit. */
    private static final Pattern NUMBER = Pattern.compile("[1-9][0-9]{0,17}|0(?![0-9])");

    /** @param epoch the one that the write is part of, if it belongs to a query */
    static Once of(String text, @Nullable RunningEpoch epoch) {
        return NUMBER.matcher(text)
                .results()
                .filter(number -> epoch != null && number.group().equals(epoch.number()))
                .map(number -> shared(text, number))
                .reduce(alone(text), (earlier, later) -> later);
    }

    /**
     * Looks wherever a text may be noted, since its earlier write may have been in a query and this one not, or the reverse.
     *
     * @param cursors are the table's, by their transactions' names
     */
    static Optional<Once> find(String text, Map<String, String> cursors) {
        return Stream.concat(
                        Stream.of(alone(text)), NUMBER.matcher(text).results().map(number -> shared(text, number)))
                .filter(place -> place.isIn(cursors.get(place.name)))
                .findFirst();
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

    private boolean isIn(@Nullable String cursor) {
        return cursor != null && (bit == null || bitsOf(cursor).get(bit));
    }

    /** A new query counts its epochs from 0 again, so the same text may stand for other rows, unless its digest is the same too. */
    boolean isFromAnotherQuery(String text, String digest, Map<String, String> cursors, List<RunningEpoch> epochs) {
        String cursor = Objects.requireNonNull(cursors.get(name));
        String last = queriesOf(cursor);
        if (last != null) {
            List<String> own = queriesThatNumber(text, epochs);
            return !own.isEmpty() && own.stream().noneMatch(last::contains) && !last.endsWith(" " + digest);
        }
        return epochs.stream().noneMatch(epoch -> cursor.contains(entryOf(epoch)))
                && epochs.stream().anyMatch(epoch -> wasCounted(text, cursor, epoch, cursors));
    }

    /** Spark replays only a query's last epoch. One that comes again after a later one may have other input. */
    boolean isOvertaken(String text, @Nullable String cursor, List<RunningEpoch> epochs) {
        String last = queriesOf(cursor);
        return bit != null
                && cursor != null
                && last != null
                && bitsOf(cursor).length() > bit + 1
                && queriesThatNumber(text, epochs).stream().anyMatch(last::contains);
    }

    /** Digits amid others, as in week-05, are an epoch's number if they changed with it in the query that wrote them. */
    private static boolean wasCounted(String text, String cursor, RunningEpoch epoch, Map<String, String> cursors) {
        long number = Long.parseLong(epoch.number());
        for (String writer : cursor.split(";", -1)) {
            if (writer.endsWith("@" + number)) {
                for (long other : new long[] {number - 1, number + 1}) {
                    String then = writer.substring(0, writer.indexOf('@') + 1) + other + ";";
                    if (epoch.renumber(text, other).stream()
                            .anyMatch(its ->
                                    cursors.getOrDefault(alone(its).name, "").contains(then))) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    String addedTo(@Nullable String cursor, String text, String digest, List<RunningEpoch> epochs) {
        List<String> writers = queriesThatNumber(text, epochs);
        String queries = writers.isEmpty() ? "" : String.join(",", writers) + " " + digest;
        if (bit == null) {
            return queries.isEmpty()
                    ? epochs.stream().map(Once::entryOf).collect(Collectors.joining("", "done", ""))
                    : "done " + queries;
        }
        BitSet bits = cursor == null ? new BitSet() : bitsOf(cursor);
        bits.set(bit);
        // Only the highest epoch can be replayed, so its writer is the one to know.
        String last = !queries.isEmpty() && bits.length() == bit + 1
                ? queries
                : Objects.requireNonNullElse(queriesOf(cursor), queries);
        return Base64.getEncoder().encodeToString(bits.toByteArray()) + (last.isEmpty() ? "" : " " + last);
    }

    private static List<String> queriesThatNumber(String text, List<RunningEpoch> epochs) {
        return epochs.stream()
                .filter(epoch -> epoch.endsANumberIn(text))
                .map(RunningEpoch::query)
                .toList();
    }

    private static String entryOf(RunningEpoch epoch) {
        return ";" + epoch.query() + "@" + epoch.number() + ";";
    }

    private static @Nullable String queriesOf(@Nullable String cursor) {
        return cursor == null || !cursor.contains(" ") ? null : cursor.substring(cursor.indexOf(' ') + 1);
    }

    private static BitSet bitsOf(String cursor) {
        return BitSet.valueOf(Base64.getDecoder().decode(cursor.split(" ", 2)[0]));
    }
}
