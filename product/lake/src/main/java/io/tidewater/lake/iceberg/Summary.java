package io.tidewater.lake.iceberg;

import static java.util.stream.Collectors.joining;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.Merge;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.jspecify.annotations.Nullable;

/** A snapshot's summary: Iceberg's usual counts, and what Tidewater adds for audits and for expiry. */
public record Summary(Map<String, String> entries) {
    /** The generations that this snapshot added, as {@code tablet:from-to,...}. */
    private static final String GENERATIONS = "tidewater.generations";
    /** How many generations of each tablet all snapshots so far have added, as {@code tablet:count,...}. */
    private static final String TOTAL_GENERATIONS = "tidewater.total-generations";
    /** The keys that the parent reaches and this snapshot does not, so that expiring the parent reads nothing. */
    private static final String REPLACED = "tidewater.replaced";

    /** How many staged batches this snapshot added, if it is a transaction's commit. */
    private static final String STAGED_BATCHES = "tidewater.staged-batches";

    /** Marks an append whose rows take the place of others, for followers that go by snapshots. */
    private static final String REPLACEMENT = "tidewater.replacement";

    /** How many rows all snapshots so far have removed, if any, so that every acknowledged row can be accounted for. */
    private static final String TOTAL_REMOVED = "tidewater.total-removed-records";

    /** Marks a snapshot with files that PyIceberg misreads in the snapshot's own schema. */
    private static final String OUTDATED = "tidewater.outdated";

    /** How many of the stored rows another row of their key stands in place of. Only a table with a primary key has it. */
    private static final String SUPERSEDED = "tidewater.superseded-records";

    /** How many of the standing rows say that their key is deleted. */
    private static final String MARKERS = "tidewater.marker-records";

    /** Marks an overwrite that only puts the same standing rows in other files. */
    private static final String REWRITE = "tidewater.rewrite";

    /** An amount of delete files, and the rows that they hide. */
    public record Hidden(long files, long superseded, long markers) {
        public static final Hidden NONE = new Hidden(0, 0, 0);

        public Hidden plus(DeleteEntry.Counts file) {
            return new Hidden(files + 1, superseded + file.superseded(), markers + file.markers());
        }

        public Hidden plus(Hidden more) {
            return new Hidden(files + more.files, superseded + more.superseded, markers + more.markers);
        }

        public Hidden minus(Hidden less) {
            return new Hidden(files - less.files, superseded - less.superseded, markers - less.markers);
        }

        public long rows() {
            return superseded + markers;
        }
    }

    /** An amount of data files. */
    public record Amount(long files, long rows, long bytes) {
        public static final Amount NONE = new Amount(0, 0, 0);

        public static Amount ofEncoded(List<io.tidewater.api.table.DataFile> files) {
            Amount all = NONE;
            for (var file : files) {
                all = all.plus(new Amount(1, file.rows(), file.sizeBytes()));
            }
            return all;
        }

        public Amount plus(Amount more) {
            return new Amount(files + more.files, rows + more.rows, bytes + more.bytes);
        }

        public static Amount of(List<DataFile> files) {
            return new Amount(
                    files.size(),
                    files.stream().mapToLong(DataFile::recordCount).sum(),
                    files.stream().mapToLong(DataFile::fileSizeInBytes).sum());
        }
    }

    public record GenerationRange(int tablet, long from, long to) {}

    public static Summary of(@Nullable Snapshot snapshot) {
        return new Summary(snapshot == null ? Map.of() : snapshot.summary());
    }

    /** The summary of a child that adds the merges, each of which must directly follow its tablet's last. */
    public Summary afterAppend(List<Merge> merges, Amount added) {
        var totals = totalGenerations();
        for (Merge merge : merges) {
            long merged = totals.getOrDefault(merge.tablet(), 0L);
            if (merge.from() != merged + 1 || merge.to() < merge.from()) {
                throw new TidewaterException(
                        ErrorCode.INTERNAL,
                        "generations %d to %d of tablet %d do not follow the base table's %d"
                                .formatted(merge.from(), merge.to(), merge.tablet(), merged));
            }
            totals.put(merge.tablet(), merge.to());
        }
        var child = child("append", added, Amount.NONE, totals);
        var ranges = new StringJoiner(",");
        merges.forEach(merge -> ranges.add(merge.tablet() + ":" + merge.from() + "-" + merge.to()));
        child.put(GENERATIONS, ranges.toString());
        return new Summary(child);
    }

    /** The summary of a child that adds a transaction's staged batches, which are of no generation. */
    public Summary afterCommit(int batches, Amount added, boolean replaces) {
        var child = child("append", added, Amount.NONE, totalGenerations());
        child.put(STAGED_BATCHES, Integer.toString(batches));
        if (replaces) {
            child.put(REPLACEMENT, "true");
        }
        return new Summary(child);
    }

    /** The summary of a child that holds the same rows in other files. */
    public Summary afterRewrite(Amount added, Amount removed, List<String> replacedKeys) {
        if (!isKeyed()) {
            return afterRemoving("replace", added, removed, replacedKeys);
        }
        // A stream passes over a replace, and could then end without a row. It refuses an overwrite.
        Summary child = afterRemoving("overwrite", added, removed, replacedKeys);
        child.entries.put(REWRITE, "true");
        return child;
    }

    /** The summary of a child that lacks some whole files. */
    public Summary afterDelete(Amount removed, List<String> replacedKeys) {
        return afterRemoving("delete", Amount.NONE, removed, replacedKeys)
                .withTotalRemoved(totalRemoved() + removed.rows);
    }

    private Summary afterRemoving(String operation, Amount added, Amount removed, List<String> replacedKeys) {
        var child = child(operation, added, removed, totalGenerations());
        child.put("deleted-data-files", Long.toString(removed.files));
        child.put("deleted-records", Long.toString(removed.rows));
        child.put("removed-files-size", Long.toString(removed.bytes));
        child.put(REPLACED, String.join(",", replacedKeys));
        return new Summary(child);
    }

    private Map<String, String> child(
            String operation, Amount added, Amount removed, SortedMap<Integer, Long> generations) {
        Amount total = total();
        var child = new LinkedHashMap<String, String>();
        child.put("operation", operation);
        child.put("added-data-files", Long.toString(added.files));
        child.put("added-records", Long.toString(added.rows));
        child.put("added-files-size", Long.toString(added.bytes));
        child.put("total-data-files", Long.toString(total.files + added.files - removed.files));
        child.put("total-records", Long.toString(total.rows + added.rows - removed.rows));
        child.put("total-files-size", Long.toString(total.bytes + added.bytes - removed.bytes));
        // Engines trust the row total only when they are told that there are no deletes.
        child.put("total-delete-files", entries.getOrDefault("total-delete-files", "0"));
        child.put("total-position-deletes", entries.getOrDefault("total-position-deletes", "0"));
        child.put("total-equality-deletes", "0");
        if (entries.containsKey(SUPERSEDED)) {
            child.put(SUPERSEDED, entries.get(SUPERSEDED));
            child.put(MARKERS, entries.get(MARKERS));
        }
        if (entries.containsKey(TOTAL_REMOVED)) {
            child.put(TOTAL_REMOVED, entries.get(TOTAL_REMOVED));
        }
        var counts = new StringJoiner(",");
        generations.forEach((tablet, count) -> counts.add(tablet + ":" + count));
        child.put(TOTAL_GENERATIONS, counts.toString());
        return child;
    }

    /**
     * This snapshot in a table with a primary key, where it also adds and removes delete files. New rows may take the place of
     * others there, so Iceberg calls an append an {@code overwrite}.
     *
     * @param total all the delete files that it has
     * @param replacedKeys the delete files and their manifests that it no longer reaches
     */
    public Summary hiding(Hidden total, Hidden added, Hidden removed, List<String> replacedKeys) {
        var all = new LinkedHashMap<>(entries);
        all.replace("operation", "append", "overwrite");
        all.put("added-delete-files", Long.toString(added.files));
        all.put("added-position-deletes", Long.toString(added.rows()));
        all.put("removed-delete-files", Long.toString(removed.files));
        all.put("removed-position-deletes", Long.toString(removed.rows()));
        all.put("total-delete-files", Long.toString(total.files));
        all.put("total-position-deletes", Long.toString(total.rows()));
        all.put(SUPERSEDED, Long.toString(total.superseded));
        all.put(MARKERS, Long.toString(total.markers));
        all.put(
                REPLACED,
                Stream.concat(replacedKeys().stream(), replacedKeys.stream()).collect(joining(",")));
        // A rewrite leaves superseded rows behind, and they too must be accounted for.
        return new Summary(all).withTotalRemoved(totalRemoved() + (isAppend() || isDelete() ? 0 : -netAddedRows()));
    }

    public boolean isKeyed() {
        return entries.containsKey(SUPERSEDED);
    }

    public Hidden hidden() {
        return new Hidden(number("total-delete-files"), number(SUPERSEDED), number(MARKERS));
    }

    /** The rows that a reader gets. */
    public long visibleRows() {
        return number("total-records") - number("total-position-deletes");
    }

    /** What streaming readers need, and how far the snapshot reaches, for one that is kept only as history. */
    public Summary shortened() {
        var kept = new LinkedHashMap<>(entries);
        kept.keySet()
                .retainAll(Set.of(
                        "operation",
                        "added-data-files",
                        "added-records",
                        TOTAL_GENERATIONS,
                        REPLACEMENT,
                        REWRITE,
                        OUTDATED));
        return new Summary(kept);
    }

    /** For this snapshot and all before it as one step, which both added rows and removed files. */
    Summary squashed() {
        var kept = new LinkedHashMap<>(Map.of("operation", "overwrite"));
        kept.put(TOTAL_GENERATIONS, entries.getOrDefault(TOTAL_GENERATIONS, ""));
        return new Summary(kept);
    }

    public Summary asOutdated() {
        var all = new LinkedHashMap<>(entries);
        all.put(OUTDATED, "true");
        return new Summary(all);
    }

    public boolean isOutdated() {
        return entries.containsKey(OUTDATED);
    }

    /** Whether it adds rows that writers sent. With a primary key that is an overwrite, but so are a rewrite and a {@link #squashed} snapshot. */
    public boolean isAppend() {
        String operation = entries.get("operation");
        return "append".equals(operation)
                || ("overwrite".equals(operation)
                        && entries.containsKey("added-records")
                        && !entries.containsKey(REWRITE));
    }

    public boolean isDelete() {
        return "delete".equals(entries.get("operation"));
    }

    public Amount total() {
        return new Amount(number("total-data-files"), number("total-records"), number("total-files-size"));
    }

    public long totalRemoved() {
        return number(TOTAL_REMOVED);
    }

    public Summary withTotalRemoved(long rows) {
        var all = new LinkedHashMap<>(entries);
        if (rows > 0) {
            all.put(TOTAL_REMOVED, Long.toString(rows));
        }
        return new Summary(all);
    }

    public long netAddedRows() {
        return number("added-records") - number("deleted-records");
    }

    public long netAddedFiles() {
        return number("added-data-files") - number("deleted-data-files");
    }

    /** A staged batch makes files as a merge does, and counts as one. */
    public int addedMerges() {
        return list(GENERATIONS).size() + (int) number(STAGED_BATCHES);
    }

    public List<GenerationRange> addedGenerations() {
        return list(GENERATIONS).stream()
                .map(range -> range.split("[:-]", -1))
                .map(parts -> new GenerationRange(
                        Integer.parseInt(parts[0]), Long.parseLong(parts[1]), Long.parseLong(parts[2])))
                .toList();
    }

    public SortedMap<Integer, Long> totalGenerations() {
        var totals = new TreeMap<Integer, Long>();
        for (String total : list(TOTAL_GENERATIONS)) {
            String[] parts = total.split(":", -1);
            totals.put(Integer.parseInt(parts[0]), Long.parseLong(parts[1]));
        }
        return totals;
    }

    public List<String> replacedKeys() {
        return list(REPLACED);
    }

    public int replacedCharacters() {
        return entries.getOrDefault(REPLACED, "").length();
    }

    private long number(String name) {
        return Long.parseLong(entries.getOrDefault(name, "0"));
    }

    private List<String> list(String name) {
        String joined = entries.getOrDefault(name, "");
        return joined.isEmpty() ? List.of() : Arrays.asList(joined.split(",", -1));
    }
}
