package io.tidewater.core.shard.state;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.BatchDigest;
import io.tidewater.api.table.TableName;
import io.tidewater.api.transaction.Part;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.format.record.StagedBatch.StagedDigest;
import io.tidewater.core.format.snapshot.SavedTablet.CommittedBatch;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The batches that are staged at a table's home. Each leaves by one record: a commit's, or one that makes garbage of it. Committed
 * ones are remembered for a while, so that a repeat is confirmed and stages nothing. A copy that comes later than that is staged again,
 * but under another {@link Part#stamped stamp} than the one that its part's name has.
 */
public final class StagedParts {
    /** Part of the format, since it decides which logged batches the quota refuses. */
    private static final int BATCH_BYTES = 400;

    private static final int COMMITTED_BYTES = 100;
    private static final int COMMITTED_AT_ANY_AGE = 64;
    private static final int MOST_COMMITTED = 100_000;
    private static final long REMEMBERED_MILLIS = Duration.ofHours(1).toMillis();

    private record Place(String part, int index) {
        static final Comparator<Place> ORDER = Comparator.comparing(Place::part).thenComparingInt(Place::index);

        long fingerprint() {
            return BatchDigest.chain(
                    UUID.nameUUIDFromBytes(part.getBytes(StandardCharsets.UTF_8))
                            .getMostSignificantBits(),
                    index);
        }

        static Place of(StagedBatch batch) {
            return new Place(batch.part(), batch.index());
        }
    }

    private final TreeMap<Place, StagedBatch> batches = new TreeMap<>(Place.ORDER);

    private final LinkedHashMap<Long, CommittedBatch> committed = new LinkedHashMap<>();

    StagedParts(List<StagedBatch> saved) {
        saved.forEach(this::add);
    }

    /** Oldest first, or nothing if there are none. */
    public @Nullable List<CommittedBatch> committed() {
        return committed.isEmpty() ? null : List.copyOf(committed.values());
    }

    void remember(CommittedBatch batch) {
        committed.putLast(batch.place(), batch);
    }

    long committedBytes() {
        return (long) COMMITTED_BYTES * committed.size();
    }

    boolean wasCommitted(Part part) {
        return committed.containsKey(new Place(part.unstamped().id(), 0).fingerprint());
    }

    public List<StagedBatch> batches() {
        return List.copyOf(batches.values());
    }

    public boolean isEmpty() {
        return batches.isEmpty();
    }

    /** The stamp of this batch, if it is staged and has one. */
    public @Nullable Long stampOf(String part, int index) {
        StagedBatch batch = batches.get(new Place(part, index));
        return batch == null ? null : batch.stamp();
    }

    /** The part's batches in order, if it has exactly that many, they are the ones that its stamp names, and this holder may commit them. */
    public Optional<List<StagedBatch>> whole(Part part, long token) {
        String id = part.unstamped().id();
        List<StagedBatch> found =
                List.copyOf(batches.subMap(new Place(id, 0), true, new Place(id, Integer.MAX_VALUE), true)
                        .values());
        boolean sameStaging = part.id().equals(id)
                || part.equals(part.stamped(found.stream()
                        .mapToLong(batch -> Objects.requireNonNullElse(batch.stamp(), 0L))
                        .sum()));
        boolean whole = sameStaging
                && found.size() == part.batches()
                && found.stream()
                        .allMatch(batch ->
                                batch.index() < part.batches() && (batch.token() == 0 || batch.token() == token));
        return whole ? Optional.of(found) : Optional.empty();
    }

    public static Outcome noSuchPart(TableName table, Part part) {
        return new Outcome.Refused(
                ErrorCode.NO_SUCH_PART,
                table + " has no staged part " + part
                        + ", so nothing was committed. It is another table's, is committed already, or has waited longer than part-retention");
    }

    long sizeBytes() {
        return (long) BATCH_BYTES * batches.size();
    }

    OptionalInt schemaOfFirstCopy(String part, int index) {
        var place = new Place(part, index);
        StagedBatch first = batches.get(place);
        if (first == null) {
            CommittedBatch past = committed.get(place.fingerprint());
            return past == null || past.schemaId() == null ? OptionalInt.empty() : OptionalInt.of(past.schemaId());
        }
        StagedDigest digest = first.digest();
        return digest == null ? OptionalInt.empty() : OptionalInt.of(digest.schemaId());
    }

    /** What a batch comes to if its place in its part is taken. Otherwise it may be staged. */
    public Optional<Outcome> settled(LogRecord.Append batch, FormerSchemas schemas) {
        return settled(
                new Place(batch.stream(), (int) batch.sequence()), batch.rows(), StagedDigest.of(batch), schemas);
    }

    Optional<Outcome> settled(StagedBatch batch, FormerSchemas schemas) {
        return settled(Place.of(batch), batch.rows(), batch.digest(), schemas);
    }

    private Optional<Outcome> settled(Place place, long rows, @Nullable StagedDigest sent, FormerSchemas schemas) {
        StagedBatch first = batches.get(place);
        if (first == null) {
            return Optional.ofNullable(committed.get(place.fingerprint()))
                    .map(
                            past -> sent != null && past.hash() == BatchDigest.chain(sent.hash(), rows)
                                    ? Outcome.DONE
                                    : new Outcome.Refused(
                                            ErrorCode.COMMIT_FORGOTTEN,
                                            "part " + place.part()
                                                    + " is committed already, and may have had other rows than these. Nothing more was staged. Give each part a new id"));
        }
        StagedDigest stored = first.digest();
        DuplicateVerdict verdict = rows != first.rows()
                ? DuplicateVerdict.OTHER
                : sent == null || stored == null
                        ? DuplicateVerdict.UNKNOWN
                        : schemas.compare(sent.schemaId(), sent.hash(), stored.schemaId(), stored.hash());
        return Optional.of(
                verdict == DuplicateVerdict.OTHER
                        ? new Outcome.Refused(
                                ErrorCode.OFFSET_OVERLAP,
                                "part " + place.part() + " already has other rows as batch " + place.index()
                                        + ", so these were not staged. Give each part a new id, and each of its batches the next sequence")
                        : new Outcome.Done(verdict == DuplicateVerdict.UNKNOWN));
    }

    /** Only a batch with a digest shows that the cluster is at level 4, and so may be remembered. */
    void commit(StagedBatch batch, long atMillis, long quota) {
        remove(batch);
        StagedDigest digest = batch.digest();
        if (digest != null) {
            remember(new CommittedBatch(
                    Place.of(batch).fingerprint(),
                    BatchDigest.chain(digest.hash(), batch.rows()),
                    atMillis,
                    digest.schemaId()));
        }
        while (committed.size() > COMMITTED_AT_ANY_AGE
                && (committed.size() > MOST_COMMITTED
                        || committedBytes() > quota
                        || atMillis - committed.firstEntry().getValue().atMillis() > REMEMBERED_MILLIS)) {
            committed.pollFirstEntry();
        }
    }

    public boolean has(StagedBatch batch) {
        return batch.equals(batches.get(Place.of(batch)));
    }

    void add(StagedBatch batch) {
        batches.put(Place.of(batch), batch);
    }

    boolean remove(StagedBatch batch) {
        return batches.remove(Place.of(batch), batch);
    }

    /** See {@link Reconciler}. */
    void forgetAll() {
        batches.clear();
        committed.clear();
    }
}
