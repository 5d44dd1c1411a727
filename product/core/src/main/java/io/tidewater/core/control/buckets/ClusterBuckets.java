package io.tidewater.core.control.buckets;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Identity;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardStriping;
import io.tidewater.store.BlockingBucket;
import io.tidewater.store.Bucket;
import io.tidewater.store.GuardedBucket;
import io.tidewater.store.StoreProbe;
import io.tidewater.store.StripedBucket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a cluster's buckets, each only once it has shown that it is this cluster's, under this name. A wrong one would
 * look like shards without tables, and another cluster's files like garbage. Methods block, and a refusal has written nothing.
 *
 * <p>A cluster is made in this order, by any number of nodes at once: each bucket's place, the first bucket's {@link
 * Identity}, the others', and then {@link ClusterFile}. Only after that is there any data.
 */
public final class ClusterBuckets {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterBuckets.class);

    /** How long a starting node waits for a bucket that it can do without. A refusal takes about three seconds. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final List<BlockingBucket> given;
    private final List<String> urls;
    private final Function<String, Bucket> opener;

    /**
     * @param given the buckets that the cluster began with, or is to
     * @param opener opens an added bucket by its URL, without waiting
     */
    public ClusterBuckets(List<? extends Bucket> given, Function<String, Bucket> opener) {
        this.given = given.stream().map(BlockingBucket::new).toList();
        this.urls = this.given.stream().map(BlockingBucket::url).toList();
        this.opener = opener;
    }

    /**
     * For a node, which makes a cluster of {@code roots} shards if every bucket is empty. The first bucket says what the
     * cluster is, or the second while the first is down. The others are checked against that one.
     */
    public Bucket openOrCreate(int roots) {
        CompletableFuture<Identity> named = Futures.supplyAsync(() -> identifyFirst(roots), Thread::startVirtualThread);
        // Each test is a chain of round trips, so the other buckets' do not wait for the first one's.
        CompletableFuture<Checks> besideFirst = named.thenApply(identity -> beginChecks(0, identity));
        CompletableFuture<Void> byFirst = named.thenAcceptAsync(
                identity -> enlist(given.getFirst(), placeOf(0), identity), Thread::startVirtualThread);
        Optional<Identity> spare =
                given.size() > SpareRecords.BUCKET && isDown(byFirst) ? enlistSpare() : Optional.empty();
        Checks checks;
        if (spare.isPresent()) {
            checks = beginChecks(SpareRecords.BUCKET, spare.get());
            warnOfOutage(checks.stripes().getFirst());
        } else {
            Futures.await(byFirst);
            checks = Futures.await(besideFirst);
        }
        Futures.await(checks.ended());
        return striped(checks.stripes(), Optional.of(spare.orElseGet(named::join)), true);
    }

    /** Every bucket, each but the leader behind a guard, and the outcome of checking those that come after the leader. */
    private record Checks(List<Bucket> stripes, CompletableFuture<?> ended) {}

    private Checks beginChecks(int leader, Identity identity) {
        var stripes = new ArrayList<Bucket>();
        CompletableFuture<Optional<CopiedBucket.Reading>> leaders = given.size() == 1
                ? Futures.completed(Optional.empty())
                : unlessDown(() -> numbered(leader).read());
        for (int i = 0; i < given.size(); i++) {
            stripes.add(i == leader ? given.get(i).bucket() : follower(i, leader, leaders, identity, stripes));
        }
        return new Checks(
                List.copyOf(stripes),
                Futures.all(stripes.stream()
                        .skip(leader + 1)
                        .map(stripe -> checkUnlessDown((GuardedBucket) stripe))
                        .toList()));
    }

    private Identity identifyFirst(int roots) {
        Optional<ClusterFile> cluster = findCluster();
        Optional<Identity> known = findIdentity(cluster);
        return cluster.isPresent() && known.isPresent() ? known.get() : identify(cluster, roots);
    }

    private static boolean isDown(CompletableFuture<?> check) {
        return Futures.await(check.handle(
                        (_, failure) -> failure != null && BlockingBucket.isOutage(TidewaterException.from(failure)))
                .completeOnTimeout(true, PATIENCE.toMillis(), TimeUnit.MILLISECONDS));
    }

    /** Nothing unless a node has run here, and so has found the cluster whole and at this release's level. */
    private Optional<Identity> enlistSpare() {
        BlockingBucket second = given.get(SpareRecords.BUCKET);
        Optional<Identity> identity;
        try {
            identity = second.get(SpareRecords.CLUSTER).flatMap(_ -> Identity.in(second));
        } catch (TidewaterException unreadable) {
            // The first bucket may only be slow, and otherwise its failure is the one to report.
            return Optional.empty();
        }
        identity.ifPresent(ours -> {
            ours.requireNamed(urls, second);
            requireOurs(second, placeOf(SpareRecords.BUCKET), identity);
            enlist(second, placeOf(SpareRecords.BUCKET), ours);
        });
        return identity;
    }

    /** @param leaders the leader's heartbeats, which every bucket's first check shares. A later check reads its own */
    private GuardedBucket follower(
            int number,
            int leader,
            CompletableFuture<Optional<CopiedBucket.Reading>> leaders,
            Identity identity,
            List<Bucket> stripes) {
        BlockingBucket bucket = given.get(number);
        // A bucket before the leader is down, so even its first check comes later.
        var isFirstCheck = new AtomicBoolean(number > leader);
        return new GuardedBucket(bucket.bucket(), () -> {
            boolean shares = isFirstCheck.getAndSet(false);
            requireOurs(bucket, placeOf(number), Optional.of(identity));
            if (number == 0) {
                // It throws if a first bucket that has come back lacks its cluster's object, or has another.
                findIdentity(Optional.of(findCluster().orElseThrow(() -> bucket.unfit("holds no cluster"))));
            }
            Optional<CopiedBucket.Reading> witness =
                    Futures.await(leaders).filter(_ -> shares).or(() -> readWitness(leader, stripes));
            witness.ifPresent(other -> CopiedBucket.ruleOut(other, numbered(number)));
            enlist(bucket, placeOf(number), identity);
            if (witness.isEmpty()) {
                compareLater(leader, number, (GuardedBucket) stripes.get(number));
            }
        });
    }

    private Optional<CopiedBucket.Reading> readWitness(int leader, List<Bucket> stripes) {
        return IntStream.concat(
                        IntStream.of(leader),
                        IntStream.range(0, given.size())
                                .filter(i -> stripes.get(i) instanceof GuardedBucket other && other.hasPassed()))
                .filter(this::isReadable)
                .mapToObj(other -> numbered(other).read())
                .findFirst();
    }

    /** With no other bucket to compare it with, one is taken on its own marks, as it would be by a node that started now. */
    private void compareLater(int leader, int number, GuardedBucket guard) {
        Thread.startVirtualThread(() -> CopiedBucket.awaitVerdict(numbered(leader), numbered(number))
                .ifPresent(refusal -> {
                    LOG.error("{}", refusal.getMessage());
                    guard.condemn(refusal);
                }));
    }

    /** A bucket that refuses is no better a witness than one that is down. */
    private boolean isReadable(int number) {
        return Futures.await(unlessDown(() -> Identity.in(given.get(number)))).isPresent();
    }

    private static <T> CompletableFuture<Optional<T>> unlessDown(Supplier<T> read) {
        return CompletableFuture.supplyAsync(() -> Optional.of(read.get()), Thread::startVirtualThread)
                .exceptionally(_ -> Optional.empty())
                .completeOnTimeout(Optional.empty(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    }

    private CopiedBucket.Numbered numbered(int number) {
        return new CopiedBucket.Numbered(number, given.get(number));
    }

    /** For a command, which needs an answer from every bucket that the cluster began with. The checks write nothing. */
    public Bucket open() {
        Optional<ClusterFile> cluster = findCluster();
        Optional<Identity> identity = findIdentity(cluster);
        if (cluster.isEmpty()) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "there is no Tidewater cluster at " + urls.getFirst());
        }
        if (identity.isPresent()) {
            forEachBucket(i -> requireOurs(given.get(i), placeOf(i), identity));
        } else {
            checkUnidentified();
        }
        return striped(given.stream().map(BlockingBucket::bucket).toList(), identity, false);
    }

    /**
     * Tests a bucket that is to be added, and marks it so that no other cluster takes it. Gives its URL in full.
     *
     * @param earlier the URLs of those that have been added
     */
    public String admit(String url, List<String> earlier) {
        var added = new BlockingBucket(opener.apply(url));
        if (!earlier.contains(added.url())) {
            requireApart(added, Stream.concat(urls.stream(), earlier.stream()).toList());
        }
        Optional<Identity> identity = Identity.in(given.getFirst());
        if (!isMarked(added, placeOfAdded(), identity)) {
            BucketContents.requireNoBackup(added);
            BucketContents.anyData(added).ifPresent(key -> {
                throw added.unfit("is in use already: it holds " + key);
            });
        } else if (!earlier.contains(added.url())) {
            // A takeover starts from the newest snapshot in any bucket, and these may be of an undone history.
            added.firstKeys(Keys.SHARDS).stream()
                    .filter(key -> !key.endsWith("/"))
                    .findFirst()
                    .ifPresent(key -> {
                        throw added.unfit(
                                "holds " + key
                                        + ", though the cluster has no record of adding it. If only that record, under"
                                        + " \"buckets/\", is lost, put it back. If the first bucket was wound back, make a new cluster with `tidewater restore`");
                    });
        }
        StoreProbe.check(added, placeOfAdded());
        identity.ifPresent(ours -> ours.requireSame(ours.offerTo(added), added));
        return added.url();
    }

    /** One's objects would be taken for the other's, and go with it when that is emptied. */
    private static void requireApart(BlockingBucket bucket, List<String> others) {
        for (String other : others) {
            if (!other.equals(bucket.url()) && (bucket.url().startsWith(other) || other.startsWith(bucket.url()))) {
                throw bucket.unfit(
                        "overlaps the cluster's " + other + ". Give it a prefix beside that one, or another bucket");
            }
        }
    }

    /** Nothing only if no bucket holds data. */
    private Optional<ClusterFile> findCluster() {
        BlockingBucket first = given.getFirst();
        StoreProbe.isPlaced(first, placeOf(0));
        Optional<ClusterFile> cluster = first.get(Keys.CLUSTER).map(ClusterFile::read);
        if (cluster.isPresent()) {
            return cluster;
        }
        forEachBucket(i -> {
            BlockingBucket bucket = given.get(i);
            StoreProbe.isPlaced(bucket, placeOf(i));
            BucketContents.requireNoBackup(bucket);
            Optional<Identity> marked = Identity.in(bucket);
            marked.ifPresent(identity -> identity.requireNamed(urls, bucket));
            // The first bucket is read last, since a rival node may be making the cluster meanwhile.
            Optional<String> trace = BucketContents.anyData(bucket)
                    .or(() -> marked.filter(_ -> Identity.in(first).isEmpty()).map(_ -> Identity.KEY));
            if (trace.isPresent() && first.get(Keys.CLUSTER).isEmpty()) {
                throw new TidewaterException(
                        ErrorCode.CORRUPT,
                        ("object %s%s is missing, though %s%s shows that a cluster has run here. If a copy is under way,"
                                        + " let it end. If only that object is lost, put it back, or copy \"%s\" to its name")
                                .formatted(first.url(), Keys.CLUSTER, bucket.url(), trace.get(), Identity.KEY));
            }
        });
        return first.get(Keys.CLUSTER).map(ClusterFile::read);
    }

    private Optional<Identity> findIdentity(Optional<ClusterFile> cluster) {
        BlockingBucket first = given.getFirst();
        Optional<Identity> found = Identity.in(first);
        found.ifPresent(identity -> {
            identity.requireNamed(urls, first);
            if (cluster.isPresent()
                    && (cluster.get().roots() != identity.roots()
                            || cluster.get().childrenApart() != identity.childrenApart())) {
                throw first.unfit(
                        "has an object \"%s\" that is not the one that its cluster began with: put that back, or copy \"%s\" over it"
                                .formatted(Keys.CLUSTER, Identity.KEY));
            }
        });
        return found;
    }

    /** Marks every bucket of a new cluster, or of one that an earlier release made. All must answer. */
    private Identity identify(Optional<ClusterFile> cluster, int roots) {
        Optional<Identity> earlier = cluster.isPresent() ? checkUnidentified() : Optional.empty();
        if (cluster.isEmpty()) {
            given.forEach(bucket -> requireApart(bucket, urls));
        }
        // The first goes alone, so that a rival with a list of another length marks no other bucket.
        StoreProbe.check(given.getFirst(), placeOf(0));
        forEachBucket(i -> StoreProbe.check(given.get(i), placeOf(i)));
        Identity identity = earlier.orElseGet(
                        () -> Identity.of(newId().toString(), urls, cluster.orElseGet(() -> ClusterFile.fresh(roots))))
                .offerTo(given.getFirst());
        identity.requireNamed(urls, given.getFirst());
        forEachBucket(i -> identity.requireSame(identity.offerTo(given.get(i)), given.get(i)));
        if (cluster.isEmpty()) {
            given.getFirst().putIfAbsent(Keys.CLUSTER, Envelope.CLUSTER.write(identity.cluster()));
        }
        return identity;
    }

    /**
     * A cluster that has run is named after its first claim, which is never deleted and holds a random run. So a backup from
     * before it had an id is given the same one, and its clients carry on.
     */
    private UUID newId() {
        return given.getFirst()
                .get(Keys.log(ShardId.root(0, 1), 1))
                .map(UUID::nameUUIDFromBytes)
                .orElseGet(UUID::randomUUID);
    }

    /** Checks a cluster whose first bucket has no identity, and gives the one that another bucket has kept. */
    private Optional<Identity> checkUnidentified() {
        forEachBucket(i -> {
            BlockingBucket bucket = given.get(i);
            if (given.size() > 1) {
                requireOurs(bucket, placeOf(i), Optional.empty());
            }
            Identity.in(bucket)
                    .ifPresentOrElse(
                            identity -> identity.requireNamed(urls, bucket),
                            () -> BucketContents.requireWrittenUnder(urls, bucket));
        });
        return given.stream().flatMap(bucket -> Identity.in(bucket).stream()).findFirst();
    }

    private Bucket striped(List<Bucket> stripes, Optional<Identity> identity, boolean writes) {
        var striped = new StripedBucket(
                stripes, ShardStriping.INSTANCE, url -> guarded(opener.apply(url), placeOfAdded(), identity, writes));
        identity.ifPresent(ours -> striped.buckets().identify(ours.id()));
        return striped;
    }

    private static GuardedBucket guarded(Bucket bucket, String place, Optional<Identity> identity, boolean writes) {
        var blocking = new BlockingBucket(bucket);
        return new GuardedBucket(bucket, () -> {
            requireOurs(blocking, place, identity);
            identity.filter(_ -> writes).ifPresent(ours -> enlist(blocking, place, ours));
        });
    }

    private static CompletableFuture<Void> checkUnlessDown(GuardedBucket bucket) {
        return bucket.checked()
                .exceptionally(failure -> {
                    if (!BlockingBucket.isOutage(TidewaterException.from(failure))) {
                        throw TidewaterException.from(failure);
                    }
                    return null;
                })
                .completeOnTimeout(null, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .thenRun(() -> {
                    if (!bucket.hasPassed()) {
                        warnOfOutage(bucket);
                    }
                });
    }

    private static void warnOfOutage(Bucket bucket) {
        LOG.warn("Starting without {}, which is down. Its shards and tables wait for it", bucket.locationOf(""));
    }

    /** Tests a bucket that has shown itself to be ours, and gives it whichever of its two marks it lacks. */
    private static void enlist(BlockingBucket bucket, String place, Identity identity) {
        StoreProbe.check(bucket, place);
        identity.requireSame(Identity.in(bucket).orElseGet(() -> identity.offerTo(bucket)), bucket);
    }

    private static void requireOurs(BlockingBucket bucket, String place, Optional<Identity> identity) {
        if (!isMarked(bucket, place, identity)) {
            throw bucket.unfit("has no object \"stripe\", so it is not one of a cluster's buckets."
                    + " Check its URL and its endpoint");
        }
    }

    /** Throws if the bucket is marked as another's. A bucket of an earlier release has only its place. */
    private static boolean isMarked(BlockingBucket bucket, String place, Optional<Identity> identity) {
        boolean placed = StoreProbe.isPlaced(bucket, place);
        Optional<Identity> held = Identity.in(bucket);
        if (held.isPresent() && identity.isPresent()) {
            identity.get().requireSame(held.get(), bucket);
            return true;
        }
        return placed;
    }

    private String placeOf(int index) {
        return StoreProbe.placeOf(index, given.size());
    }

    private String placeOfAdded() {
        return StoreProbe.placeBeside(urls.getFirst());
    }

    /** Side by side. The failure that is thrown is the earliest bucket's. */
    private void forEachBucket(IntConsumer action) {
        IntStream.range(0, given.size())
                .mapToObj(i -> CompletableFuture.runAsync(() -> action.accept(i), Thread::startVirtualThread))
                .toList()
                .forEach(Futures::await);
    }
}
