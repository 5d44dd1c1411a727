package io.tidewater.repair.restore;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.AddedBucket;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Identity;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.ShardStriping;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.backup.Provenance;
import io.tidewater.core.format.backup.RunEntry;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.repair.backup.BackupSource;
import io.tidewater.repair.copy.ClusterSource;
import io.tidewater.repair.copy.Runs;
import io.tidewater.repair.copy.ShardReader;
import io.tidewater.repair.copy.Source;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.repair.loss.DamagedShards;
import io.tidewater.repair.loss.LogEvidence;
import io.tidewater.store.BlockingBucket;
import io.tidewater.store.Bucket;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import io.tidewater.store.StoreProbe;
import io.tidewater.store.StripedBucket;
import io.tidewater.store.Striping;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Opens what a backup or a restore reads. Its methods block, and write nothing. */
public final class Sources {
    private static final int MOST_SHARDS = 1000;
    private static final int KEYS_SEARCHED = 1000;
    private static final Pattern PLACE = Pattern.compile("bucket (\\d+) of (\\d+)");
    private static final Pattern LOCATION = Pattern.compile("\"location\":\"([^\"]*?/)(?:objects/)?tables/");

    private Sources() {}

    /** A cluster that has been opened as its nodes open it, and whose logs must be whole. */
    public static ClusterSource wholeCluster(ObjectStore store, Workshop shop) {
        return cluster(store, Futures.await(ClusterFile.open(store)), List.of(), shop, (shard, damage) -> {
            throw new TidewaterException(
                    ErrorCode.CORRUPT,
                    "the cluster is damaged, so the last backup stays as it was: " + damage.getMessage(),
                    damage);
        });
    }

    /**
     * A backup, or a cluster's buckets in any state and under any URLs.
     *
     * @param given the buckets that the cluster began with, and then any of those that were added, in order
     * @param opener opens an added bucket that is not given, by the URL that the cluster knows
     */
    public static Source any(List<Bucket> given, Function<String, Bucket> opener, Workshop shop) {
        var first = new BlockingBucket(given.getFirst());
        Optional<Source> backup =
                Futures.await(BackupSource.open(new RetryingStore(first.bucket(), shop.loop()), shop));
        if (backup.isPresent()) {
            if (given.size() > 1) {
                throw first.unfit("is a backup, which holds every bucket's tables. Give it alone");
            }
            return backup.get();
        }
        int count = countFirstBuckets(given);
        Optional<byte[]> stored = first.get(Keys.CLUSTER);
        ClusterFile file = ifSound(stored)
                .map(ClusterFile::read)
                .or(() -> identityIn(first).map(Identity::cluster))
                // With nothing to stand in for it, the damage is what to report.
                .or(() -> stored.map(ClusterFile::read))
                .or(() -> Identity.in(first).map(Identity::cluster))
                .orElseThrow(() -> first.unfit("holds neither a backup nor a cluster"));
        requireOfOneCluster(given);
        var added = new ConcurrentHashMap<String, Bucket>();
        var store = new RetryingStore(
                new StripedBucket(
                        given.subList(0, count),
                        new ShardStriping(file.childrenApart()),
                        url -> added.computeIfAbsent(url, opener)),
                shop.loop());
        learnAddedBuckets(store, given);
        List<String> recorded = store.buckets().added();
        for (int number = count; number < Math.max(given.size(), store.buckets().known()); number++) {
            if (number >= given.size()) {
                requireAddedTo(first, new BlockingBucket(opener.apply(recorded.get(number - count))));
            } else {
                requireNumbered(new BlockingBucket(given.get(number)), number, count);
                // A first bucket that was wound back has lost the records of later ones.
                store.buckets().add(number, given.get(number).locationOf(""));
                added.put(store.buckets().added().get(number - count), given.get(number));
            }
        }
        identityIn(first).ifPresent(identity -> store.buckets().identify(identity.id()));
        List<ShardId> roots = new ShardMap(file.roots()).shards();
        var damage = new DamagedShards(store, roots);
        return cluster(
                store,
                file,
                given.stream().map(bucket -> bucket.locationOf("")).toList(),
                shop,
                (shard, _) -> Futures.supplyAsync(() -> damage.read(shard), Thread::startVirtualThread));
    }

    /** A bucket that is given stands in for its damaged record. */
    private static void learnAddedBuckets(ObjectStore store, List<Bucket> given) {
        try {
            Futures.await(AddedBucket.learnAll(store));
        } catch (TidewaterException e) {
            var first = new BlockingBucket(given.getFirst());
            int number = store.buckets().known();
            String key = AddedBucket.keyOf(number);
            if (e.code() != ErrorCode.CORRUPT
                    || first.get(key).filter(Envelope::isDamaged).isEmpty()) {
                throw e;
            }
            if (number >= given.size()) {
                throw first.unfit("has a damaged object, " + key + ", which named its bucket " + (number + 1)
                        + ". Give the added buckets too, in their order, after the others");
            }
            store.buckets().add(number, given.get(number).locationOf(""));
            learnAddedBuckets(store, given);
        }
    }

    /** For an object that holds no rows, and that a restore can do without. */
    private static Optional<byte[]> ifSound(Optional<byte[]> found) {
        return found.filter(bytes -> !Envelope.isDamaged(bytes));
    }

    private static Optional<Identity> identityIn(BlockingBucket bucket) {
        return ifSound(bucket.get(Identity.KEY))
                .map(bytes -> Envelope.CLUSTER.read(bucket.url() + Identity.KEY, bytes, Identity.class));
    }

    /** Checks that they are given in their order. */
    private static int countFirstBuckets(List<Bucket> given) {
        var first = new BlockingBucket(given.getFirst());
        Optional<String> place = first.get(StoreProbe.KEY).map(bytes -> new String(bytes, StandardCharsets.UTF_8));
        int count = place.map(PLACE::matcher)
                .filter(Matcher::matches)
                .map(parts -> Integer.parseInt(parts.group(2)))
                .or(() -> identityIn(first).map(identity -> identity.buckets().size()))
                .orElse(1);
        if (given.size() < count) {
            throw first.unfit(
                    "is of a cluster that began with " + count + " buckets. Give them all, separated by commas");
        }
        for (int i = 0; i < given.size(); i++) {
            var bucket = new BlockingBucket(given.get(i));
            boolean fits = i < count
                    ? (i == 0 && isFirstWithGarbledPlace(bucket))
                            || StoreProbe.isPlaced(bucket, StoreProbe.placeOf(i, count))
                            || count == 1
                    : bucket.get(StoreProbe.KEY)
                            .filter(bytes ->
                                    new String(bytes, StandardCharsets.UTF_8).startsWith(StoreProbe.placeBeside("")))
                            .isPresent();
            if (!fits && (i >= count || identityIn(bucket).isEmpty())) {
                throw bucket.unfit("is not " + (i < count ? StoreProbe.placeOf(i, count) : "an added bucket")
                        + " of a cluster. Check its URL and its endpoint, and that it was copied whole");
            }
        }
        return count;
    }

    /** The place has no checksum, so it counts as damaged if it is of no known form. No other bucket has {@link Keys#CLUSTER}. */
    private static boolean isFirstWithGarbledPlace(BlockingBucket bucket) {
        return bucket.get(StoreProbe.KEY)
                        .map(bytes -> new String(bytes, StandardCharsets.UTF_8))
                        .filter(place -> !PLACE.matcher(place).matches()
                                && !place.startsWith(StoreProbe.placeBeside(""))
                                && !place.startsWith(StoreProbe.RESERVED))
                        .isPresent()
                && ifSound(bucket.get(Keys.CLUSTER)).isPresent()
                && identityIn(bucket).isPresent();
    }

    private static void requireOfOneCluster(List<Bucket> given) {
        identityIn(new BlockingBucket(given.getFirst()))
                .ifPresent(ours -> given.stream()
                        .map(BlockingBucket::new)
                        .forEach(bucket -> identityIn(bucket).ifPresent(theirs -> ours.requireSame(theirs, bucket))));
    }

    /** An added bucket's keys have its number, also in a copy. One that has none holds nothing to restore. */
    private static void requireNumbered(BlockingBucket added, int number, int firstBuckets) {
        Stream.of(TableFolders.ALL, Keys.MIRRORS, Keys.SHARDS)
                .flatMap(prefix -> added.firstKeys(prefix).stream())
                .filter(key -> !key.endsWith("/"))
                .map(key -> ShardStriping.INSTANCE.stripeOf(key, firstBuckets))
                .filter(own -> own >= firstBuckets)
                .findFirst()
                .filter(own -> own != number)
                .ifPresent(own -> {
                    throw added.unfit("is bucket " + (own + 1) + " of its cluster, but is given as bucket "
                            + (number + 1) + ". Give the added buckets in the order in which they were added");
                });
    }

    /** Beside a copy of the first bucket, the original of an added one has gone on changing. */
    private static void requireAddedTo(BlockingBucket first, BlockingBucket added) {
        byte[] place = StoreProbe.placeBeside(first.url()).getBytes(StandardCharsets.UTF_8);
        if (added.get(StoreProbe.KEY).filter(held -> Arrays.equals(held, place)).isEmpty()) {
            throw first.unfit("is of a cluster that was given the bucket " + added.url()
                    + ". Give the copy of that too, after the others");
        }
    }

    private static ClusterSource cluster(
            ObjectStore store, ClusterFile file, List<String> given, Workshop shop, ShardReader.Salvager salvager) {
        List<ShardId> roots = new ShardMap(file.roots()).shards();
        HighWaterMarks marks = LogEvidence.positions(store, roots);
        Futures.await(Futures.all(roots.stream()
                .map(root -> store.list(Keys.SHARDS + root + "/", "", 1)
                        .thenCompose(keys -> keys.isEmpty() ? marks.readTraces(root, 0, 0) : Futures.done()))
                .toList()));
        var provenance = new Provenance(
                store.buckets().clusterId().orElse(null),
                knownUrls(store, given, shop),
                Math.min(MOST_SHARDS, Futures.await(countShards(store, roots))),
                null);
        return new ClusterSource(store, shop, new ShardReader(store, shop, file.roots(), marks, salvager), provenance);
    }

    private static CompletableFuture<Integer> countShards(ObjectStore store, List<ShardId> shards) {
        return Futures.all(shards.stream()
                        .map(shard -> store.list(
                                        Keys.snapshotsOf(shard.children().getFirst()), "", 1)
                                .thenCompose(keys ->
                                        keys.isEmpty() ? Futures.completed(1) : countShards(store, shard.children())))
                        .toList())
                .thenApply(counts -> counts.stream().mapToInt(Integer::intValue).sum());
    }

    /** The cluster's own first bucket comes first. */
    private static List<String> knownUrls(ObjectStore store, List<String> given, Workshop shop) {
        var urls = new LinkedHashSet<String>();
        ifSound(Futures.await(store.find(Identity.KEY)))
                .map(bytes -> Envelope.CLUSTER.read(Identity.KEY, bytes, Identity.class))
                .ifPresentOrElse(
                        identity -> urls.addAll(identity.buckets()),
                        () -> urlInATable(store, shop).ifPresent(urls::add));
        IntStream.range(0, store.buckets().first())
                .mapToObj(number -> Striping.PROBES + number)
                .forEach(key -> urls.add(store.locationOf(key).replaceFirst(key + "$", "")));
        urls.addAll(given);
        urls.addAll(store.buckets().added());
        Futures.await(new Runs(store, Runs.OF_A_RESTORE).keys()).reversed().stream()
                .flatMap(
                        key -> ifSound(Futures.await(store.find(key)))
                                .map(bytes -> Envelope.BACKUP.read(key, bytes, RunEntry.class))
                                .stream())
                .findFirst()
                .ifPresent(restore -> urls.addAll(restore.source().buckets()));
        return List.copyOf(urls);
    }

    /** Before there were identities, only Iceberg's metadata said where a cluster lay. */
    private static Optional<String> urlInATable(ObjectStore store, Workshop shop) {
        return Futures.await(store.list(Keys.UPLOADS, "", KEYS_SEARCHED)).stream()
                .filter(shop.bases()::isVersion)
                .findFirst()
                .flatMap(key -> Futures.await(store.find(key)))
                .map(json -> LOCATION.matcher(new String(json, StandardCharsets.UTF_8)))
                .filter(Matcher::find)
                .map(location -> location.group(1));
    }
}
