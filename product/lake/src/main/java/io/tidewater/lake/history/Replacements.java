package io.tidewater.lake.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.filter.Filter;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.lake.iceberg.Metadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The filters by which commits have replaced a table's rows. Positions never expire, so neither does this. It is part of every
 * metadata file, so it keeps only the newest filters.
 *
 * @param newest oldest first, and each filter only where it was last used
 * @param forgottenThrough the sequence number of the last replacement that is not listed
 */
public record Replacements(List<Entry> newest, long forgottenThrough) {
    private static final String PROPERTY = "tidewater.replacements";

    /** Of one filter. Every later commit writes them all again. */
    private static final int MOST_CHARACTERS = 8_000;

    /** No whole filter ends so. */
    private static final String CUT = "...";

    private static final int MOST_ENTRIES = 32;

    private static final Pattern TIME = Pattern.compile("'\\d{4}-\\d\\d-\\d\\d([ T]\\d\\d:[-+:.\\dZ]*)?'");
    private static final Pattern LITERAL = Pattern.compile("'|\\b\\d");

    /** One replacement, and the stamp of the rows that it added. The filter has the names of that schema. */
    public record Entry(long sequence, String where, int schemaId) {}

    public static Replacements in(Map<String, String> properties) {
        String listed = properties.get(PROPERTY);
        return listed == null
                ? new Replacements(List.of(), 0)
                : Metadata.parse(PROPERTY, listed.getBytes(UTF_8), Replacements.class);
    }

    public Replacements with(long sequence, String where, int schemaId) {
        String kept = where.codePointCount(0, where.length()) <= MOST_CHARACTERS
                ? where
                : where.substring(0, where.offsetByCodePoints(0, MOST_CHARACTERS)) + CUT;
        var entries = new ArrayList<>(newest);
        entries.removeIf(entry -> entry.where.equals(kept) && entry.schemaId == schemaId);
        entries.add(new Entry(sequence, kept, schemaId));
        long forgotten = forgottenThrough;
        while (entries.size() > MOST_ENTRIES) {
            forgotten = entries.removeFirst().sequence;
        }
        return new Replacements(List.copyOf(entries), forgotten);
    }

    /**
     * Forgets the filters up to this sequence number that may name somebody. One entry stands for them all, so that followers
     * are still stopped.
     */
    public Replacements purgedThrough(long sequence) {
        List<Entry> purged = newest.stream()
                .filter(entry -> entry.sequence <= sequence && mayNameSomebody(entry.where))
                .toList();
        if (purged.isEmpty()) {
            return this;
        }
        Entry last = purged.getLast();
        var entries = new ArrayList<>(newest);
        entries.removeAll(purged);
        entries.add(new Entry(last.sequence, CUT, last.schemaId));
        entries.sort(Comparator.comparingLong(Entry::sequence));
        return new Replacements(List.copyOf(entries), Math.max(forgottenThrough, last.sequence));
    }

    /** A filter that only picks days is kept, since a follower of a nightly job may come for it much later. */
    public static boolean mayNameSomebody(String where) {
        return where.endsWith(CUT)
                || LITERAL.matcher(TIME.matcher(where).replaceAll(" ")).find();
    }

    /** The properties, with these replacements in place of their own. */
    public Map<String, String> listedIn(Map<String, String> others) {
        var properties = new LinkedHashMap<>(others);
        properties.put(PROPERTY, new String(Metadata.toJson(this), UTF_8));
        return properties;
    }

    /** A follower at this sequence number may hold rows that a later commit has replaced, and would take their successors for more. */
    public void requireNoneAfter(long since, TableDefinition table) {
        List<String> filters = newest.stream()
                .filter(entry -> entry.sequence > since)
                .map(entry ->
                        "`" + Filter.restated(entry.where, table.schemas().get(entry.schemaId), table.schema()) + "`")
                .distinct()
                .toList();
        if (!filters.isEmpty()) {
            boolean incomplete = forgottenThrough > since
                    || newest.stream().anyMatch(entry -> entry.sequence > since && entry.where.endsWith(CUT));
            throw new TidewaterException(
                    ErrorCode.ROWS_REPLACED,
                    "since that position, commits have replaced the rows of " + table.name() + " where "
                            + String.join(", and where ", filters)
                            + (incomplete
                                    ? ", and others whose filters are no longer kept. Discard all that you had, and read the table afresh"
                                    : ". Discard what you had of those rows. Their successors are in a scan of this same receipt with include_replacements"));
        }
    }
}
