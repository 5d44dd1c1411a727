package io.tidewater.lake.maintenance;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.port.Lake.Joining;
import io.tidewater.lake.compat.DisputedPartitions;
import io.tidewater.lake.compat.StaleManifests;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Manifest.Kind;
import io.tidewater.lake.iceberg.Summary;
import io.tidewater.lake.keys.StandingRows;
import io.tidewater.lake.merge.DataFileEncoder;
import io.tidewater.lake.object.RawBytes;
import io.tidewater.lake.object.SortMarks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/** When a round of maintenance is due, and what it takes on. Pure. */
public final class Policy {
    /** A round costs about five PUTs, so this adds 8 to 12% to a table's requests. */
    private static final int MIN_COMMITS_PER_ROUND = 10;

    private static final int MAX_COMMITS_PER_ROUND = 16;

    /** With a primary key, each small file costs every commit a scan and mostly a delete file, so they are joined sooner. */
    private static final int KEYED_COMMITS_PER_ROUND = 3;

    /** Fewer superseded rows than this cost readers less than a round's requests would. */
    private static final long WORN_ROWS = 100_000;

    /** A file of either size costs a reader far more to read than to open, and is left alone. */
    private static final long SMALL_BYTES = 16 << 20;

    private static final long SMALL_ROWS = 2_000_000;

    private static final long ROUND_BYTES = 4 * SMALL_BYTES;
    private static final long ROUND_ROWS = 4 * SMALL_ROWS;
    /** A table may wake again, and one with a commit every hour must not have its files written again for each. */
    private static final long ODDS_AT_REST = 8;

    /** The doubling rule leaves nothing so uneven. Only a few late rows do, which are not worth writing their period again. */
    private static final long ODDS_OF_AN_ENDED_PERIOD = 64;

    /** Fewer new rows than this wait for their table's next round to be sorted. */
    private static final long UNSORTED_ROWS = 100_000;

    private static final int ROUND_FILES = 1024;
    private static final int ROUND_MANIFESTS = 256;

    /** About 10,000 files of ten columns. */
    private static final long WORKING_MANIFEST_BYTES = 4 << 20;

    private static final long RELISTED_BYTES = 16 * WORKING_MANIFEST_BYTES;

    /** By all the tables of a node. Entries take many times their stored size while they are in memory. */
    static final long RELISTED_AT_ONCE_BYTES = 4 * WORKING_MANIFEST_BYTES;

    /** In the name of a manifest whose files could not be written again. They are tried once nothing else is left to write. */
    static final String ASIDE = "-aside-";

    /** Groups of files that each become one file; {@code more} if others had to wait for the next round. */
    record Plan(List<List<DataFile>> groups, boolean more) {
        List<DataFile> inputs() {
            return groups.stream().flatMap(List::stream).toList();
        }
    }

    private Policy() {}

    /** The period differs by table, so that tables created together do not fall due together. Merges count as well as commits, since each leaves its own files however many share a version. */
    public static boolean isDue(TableDefinition table, List<Manifest> manifests, int merges) {
        int period = table.primaryKey() != null
                ? KEYED_COMMITS_PER_ROUND
                : MIN_COMMITS_PER_ROUND
                        + Math.floorMod(table.id().hashCode(), MAX_COMMITS_PER_ROUND - MIN_COMMITS_PER_ROUND + 1);
        return merges >= period * table.tablets()
                || hasWorkLeft(table, manifests)
                || unsorted(table, manifests).stream().mapToLong(Manifest::rows).sum() >= UNSORTED_ROWS
                || countFresh(ofBusiestSpec(manifests)) >= period;
    }

    /**
     * Whether so much of a table with a primary key is superseded that its round should not wait for more commits. Three large ones could
     * leave most of its rows dead.
     */
    public static boolean isWorn(Summary version) {
        long superseded = version.hidden().superseded();
        return superseded >= WORN_ROWS
                && StandingRows.WORN_DIVISOR * superseded >= version.total().rows();
    }

    /** Whether a round is due whatever has been committed lately. */
    static boolean hasWorkLeft(TableDefinition table, List<Manifest> manifests) {
        return !Shelves.toFold(manifests).isEmpty()
                || unsorted(table, manifests).stream().anyMatch(manifest -> !manifest.is(Kind.FRESH));
    }

    static List<Manifest> unsorted(TableDefinition table, List<Manifest> manifests) {
        return manifests.stream()
                .filter(manifest -> manifest.files() > 0 && SortMarks.lacksOrderOf(table, manifest.path()))
                .toList();
    }

    /** A manifest has one partition spec, so a round takes the spec that has the most fresh manifests. */
    private static List<Manifest> ofBusiestSpec(List<Manifest> manifests) {
        return manifests.stream().collect(Collectors.groupingBy(Manifest::partitionSpecId)).values().stream()
                .max(Comparator.comparingLong(Policy::countFresh))
                .orElse(List.of());
    }

    private static long countFresh(List<Manifest> manifests) {
        return manifests.stream().filter(manifest -> manifest.is(Kind.FRESH)).count();
    }

    /** What a round only lists again, before any is folded: stale manifests, or ones that would outgrow a round. */
    static List<Manifest> manifestsToRelist(
            TableDefinition table, List<Manifest> all, List<Manifest> worn, long nowMillis) {
        List<Manifest> stale = StaleManifests.among(all, table);
        List<Manifest> wanted = stale.isEmpty()
                ? manifestsToFold(table, all, worn, nowMillis).stream()
                        .filter(manifest -> StaleManifests.growthOf(manifest, table) > WORKING_MANIFEST_BYTES)
                        .toList()
                : stale;
        return wanted.subList(0, countWithin(RELISTED_BYTES, table, wanted));
    }

    /** The stale manifests that one round has room for. */
    static List<Manifest> staleToRelist(TableDefinition table, List<Manifest> all) {
        List<Manifest> stale = StaleManifests.among(all, table);
        return stale.subList(0, countWithin(RELISTED_BYTES, table, stale));
    }

    /** How many of these to read at once. */
    static int countToRead(TableDefinition table, List<Manifest> manifests) {
        return countWithin(WORKING_MANIFEST_BYTES, table, manifests);
    }

    /** The last one that is counted may pass the limit. */
    private static int countWithin(long mostBytes, TableDefinition table, List<Manifest> manifests) {
        int count = 0;
        for (long bytes = 0; count < Math.min(ROUND_MANIFESTS, manifests.size()) && bytes < mostBytes; count++) {
            bytes += bytesOf(table, List.of(manifests.get(count)));
        }
        return count;
    }

    /** {@link Shelves} that are due, or else the working manifest, the oldest fresh ones that fit in a round, and one with outdated or else unsorted files if those have none. */
    static List<Manifest> manifestsToFold(
            TableDefinition table, List<Manifest> all, List<Manifest> worn, long nowMillis) {
        List<Manifest> shelves = Shelves.toFold(all);
        if (!shelves.isEmpty()) {
            return Stream.concat(
                            shelves.stream()
                                    .limit(Math.max(2, countWithin(2 * WORKING_MANIFEST_BYTES, table, shelves))),
                            all.stream().filter(manifest -> manifest.files() == 0))
                    .toList();
        }
        List<Manifest> outdated = nextToRenew(table, all, worn, nowMillis);
        var wanted = outdated.stream().map(Manifest::path).collect(Collectors.toSet());
        UnaryOperator<List<Manifest>> toRenew = some -> some.stream()
                .filter(manifest -> wanted.contains(manifest.path()))
                .toList();
        List<Manifest> busiest = ofBusiestSpec(all);
        List<Manifest> manifests = outdated.isEmpty() || countFresh(busiest) >= MIN_COMMITS_PER_ROUND
                ? busiest
                : all.stream()
                        .filter(manifest -> manifest.partitionSpecId()
                                == outdated.getFirst().partitionSpecId())
                        .toList();
        var chosen = new ArrayList<Manifest>();
        manifests.stream().filter(manifest -> manifest.is(Kind.WORKING)).forEach(chosen::add);
        List<Manifest> fresh =
                manifests.stream().filter(manifest -> manifest.is(Kind.FRESH)).toList();
        chosen.addAll(fresh.subList(0, countWithin(2 * WORKING_MANIFEST_BYTES - bytesOf(table, chosen), table, fresh)));
        if (toRenew.apply(chosen).isEmpty()) {
            toRenew.apply(manifests).stream().limit(1).forEach(chosen::add);
        }
        return chosen;
    }

    /** A round that fails leaves no trace, so the time draws among those set aside, lest one keep the rest waiting. */
    private static List<Manifest> nextToRenew(
            TableDefinition table, List<Manifest> all, List<Manifest> worn, long nowMillis) {
        return Stream.of(all.stream().filter(manifest -> !isAside(manifest)).toList(), all)
                .flatMap(some -> Stream.of(StaleManifests.withOutdatedFiles(some, table), unsorted(table, some), worn))
                .filter(some -> !some.isEmpty())
                .findFirst()
                .map(some -> isAside(some.getFirst())
                        ? List.of(some.get(new SplittableRandom(nowMillis).nextInt(some.size())))
                        : some)
                .orElse(List.of());
    }

    /** The manifests with a file that is to be rewritten only because the table has a primary key. Those that were set aside stay there. */
    static List<Manifest> worn(TableDefinition table, StandingRows standing) {
        return standing.manifestsWith(file -> standing.isWorn(file) || wantsPartitions(table, file)).stream()
                .filter(manifest -> !isAside(manifest))
                .toList();
    }

    /** A table with a primary key merges its rows without partitions (rule K2). A file gets them once it is large. */
    static boolean wantsPartitions(TableDefinition table, DataFile file) {
        return table.primaryKey() != null
                && !table.partitionBy().isEmpty()
                && file.specId() == DisputedPartitions.SPEC_ID
                && !isSmall(file)
                && file.location()
                                .indexOf(DataFileEncoder.PARTED, file.location().lastIndexOf('/'))
                        < 0;
    }

    /**
     * Whether a round's manifests have entries for the files that it has replaced. With a primary key they have none, since such an entry
     * quotes the bounds of superseded rows, and no stock reader can follow that table's snapshots anyway.
     */
    static boolean listsReplacedFiles(TableDefinition table) {
        return table.primaryKey() == null;
    }

    static boolean isAside(Manifest manifest) {
        return manifest.path().indexOf(ASIDE, manifest.path().lastIndexOf('/')) >= 0;
    }

    /** Whether folding these is worth nothing unless some file is written again. */
    static boolean onlyTriesAgain(List<Manifest> folded) {
        return folded.stream().anyMatch(Policy::isAside) && countFresh(folded) < MIN_COMMITS_PER_ROUND;
    }

    /** The outdated files that a round takes on besides its plan: those that it has room for, and at least one. */
    static List<DataFile> filesToRenew(List<DataFile> outdated, Plan plan) {
        var others = new ArrayList<>(outdated);
        others.removeAll(new HashSet<>(plan.inputs()));
        var budget = new Budget();
        budget.spend(plan.inputs());
        return others.subList(0, Math.min(others.size(), Math.max(1, budget.covers(others))));
    }

    static boolean isSwollen(DataFile file) {
        return RawBytes.swell(RawBytes.in(file.location()), file.fileSizeInBytes());
    }

    static boolean isReadWhole(DataFile file) {
        return file.fileSizeInBytes() < SMALL_BYTES;
    }

    /**
     * In each partition, joins the smallest files for as long as the largest of them has no more rows than the rest
     * together. So a row's file at least doubles whenever the row is rewritten, and each file that is left is larger
     * than all smaller ones together: both rewrites per row and small files per partition are logarithmic.
     *
     * @param oddsOf how many times as many rows that file may have instead, given its partition's small files
     */
    static Plan plan(List<DataFile> files, ToLongFunction<DataFile> rowsOf, ToLongFunction<List<DataFile>> oddsOf) {
        var partitions = new LinkedHashMap<List<@Nullable Object>, List<DataFile>>();
        for (DataFile file : files) {
            if (isSmall(file)) {
                partitions
                        .computeIfAbsent(partitionOf(file), _ -> new ArrayList<>())
                        .add(file);
            }
        }
        var groups = new ArrayList<List<DataFile>>();
        var budget = new Budget();
        boolean cutShort = false;
        for (List<DataFile> small : partitions.values()) {
            var ascending =
                    small.stream().sorted(Comparator.comparingLong(rowsOf)).toList();
            long odds = oddsOf.applyAsLong(small);
            int affordable = joinable(ascending.subList(0, budget.covers(ascending)), rowsOf, odds);
            cutShort |= affordable < joinable(ascending, rowsOf, odds);
            if (affordable > 0) {
                var group = new ArrayList<>(small);
                group.retainAll(ascending.subList(0, affordable));
                budget.spend(group);
                groups.add(group);
            }
        }
        return new Plan(groups, cutShort && !groups.isEmpty());
    }

    /**
     * The odds for a {@link #plan}. A period of time has ended if the table has had commits since its last round, and none had a row of it.
     *
     * @param isFresh whether a file has come since the last round
     */
    static ToLongFunction<List<DataFile>> oddsFor(
            Joining joining, PartitionSpec spec, List<DataFile> files, Predicate<DataFile> isFresh) {
        if (joining == Joining.ALL) {
            return _ -> SMALL_ROWS;
        }
        boolean periodsEnd = IntStream.range(0, spec.fields().size()).anyMatch(field -> Shelves.isTime(spec, field))
                && files.stream().anyMatch(isFresh);
        long otherwise = joining == Joining.AT_REST ? ODDS_AT_REST : 1;
        return partition -> periodsEnd && partition.stream().noneMatch(isFresh) ? ODDS_OF_AN_ENDED_PERIOD : otherwise;
    }

    /** Iceberg's own tuples will not do as keys: they compare binary values by identity. */
    static List<@Nullable Object> partitionOf(DataFile file) {
        var values = new ArrayList<@Nullable Object>();
        for (int i = 0; i < file.partition().size(); i++) {
            values.add(file.partition().get(i, Object.class));
        }
        return values;
    }

    private static int joinable(List<DataFile> ascending, ToLongFunction<DataFile> rowsOf, long odds) {
        int count = 0;
        long rowsBefore = 0;
        for (int i = 0; i < ascending.size(); i++) {
            long rows = rowsOf.applyAsLong(ascending.get(i));
            if (i > 0 && rows <= odds * rowsBefore) {
                count = i + 1;
            }
            rowsBefore += rows;
        }
        return count;
    }

    /**
     * The files to move out of a working manifest that has grown too long, so that the cost of a round does not grow
     * with the table: large files first, then the oldest, until it is half full. The small ones go to {@link Shelves}.
     */
    static List<DataFile> filesToSettle(List<DataFile> files, int filesPerManifest) {
        if (files.size() <= filesPerManifest) {
            return List.of();
        }
        return files.stream()
                .sorted(Comparator.comparing(Policy::isSmall))
                .limit(files.size() - filesPerManifest / 2)
                .toList();
    }

    /** How many entries like those of these manifests fill one. */
    static int filesPerManifest(TableDefinition table, List<Manifest> like) {
        long entries = like.stream()
                .mapToLong(manifest -> (long) manifest.files() + manifest.deletedFilesCount())
                .sum();
        return (int) Math.max(1, WORKING_MANIFEST_BYTES * entries / Math.max(1, bytesOf(table, like)));
    }

    static boolean isSmall(DataFile file) {
        return file.fileSizeInBytes() < SMALL_BYTES && file.recordCount() < SMALL_ROWS;
    }

    /** As they will be once they are written again. */
    static long bytesOf(TableDefinition table, List<Manifest> manifests) {
        return manifests.stream()
                .mapToLong(manifest -> manifest.length() + StaleManifests.growthOf(manifest, table))
                .sum();
    }

    private static final class Budget {
        private long bytes = ROUND_BYTES;
        private long rows = ROUND_ROWS;
        private int files = ROUND_FILES;

        /** How many of the first candidates fit in what is left. */
        int covers(List<DataFile> candidates) {
            long bytesLeft = bytes;
            long rowsLeft = rows;
            int count = 0;
            for (DataFile file : candidates) {
                bytesLeft -= file.fileSizeInBytes();
                rowsLeft -= file.recordCount();
                if (bytesLeft < 0 || rowsLeft < 0 || count == files) {
                    break;
                }
                count++;
            }
            return count;
        }

        void spend(List<DataFile> group) {
            for (DataFile file : group) {
                bytes -= file.fileSizeInBytes();
                rows -= file.recordCount();
                files--;
            }
        }
    }
}
