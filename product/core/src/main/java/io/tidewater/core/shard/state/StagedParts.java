package io.tidewater.core.shard.state;

import io.tidewater.api.transaction.Part;
import io.tidewater.core.format.record.StagedBatch;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** The batches that are staged at a table's home. Each leaves by one record: a commit's, or one that makes garbage of it. */
public final class StagedParts {
    /** Part of the format, since it decides which logged batches the ration refuses. */
    private static final int BATCH_BYTES = 400;

    private record Place(String part, int index) {
        static final Comparator<Place> ORDER = Comparator.comparing(Place::part).thenComparingInt(Place::index);

        static Place of(StagedBatch batch) {
            return new Place(batch.part(), batch.index());
        }
    }

    private final TreeMap<Place, StagedBatch> batches = new TreeMap<>(Place.ORDER);

    StagedParts(List<StagedBatch> saved) {
        saved.forEach(this::add);
    }

    public List<StagedBatch> batches() {
        return List.copyOf(batches.values());
    }

    public boolean isEmpty() {
        return batches.isEmpty();
    }

    /** The part's batches in order, if it has exactly that many and this holder may commit them. */
    public Optional<List<StagedBatch>> whole(Part part, long token) {
        List<StagedBatch> found =
                List.copyOf(batches.subMap(new Place(part.id(), 0), true, new Place(part.id(), Integer.MAX_VALUE), true)
                        .values());
        boolean whole = found.size() == part.batches()
                && found.stream()
                        .allMatch(batch ->
                                batch.index() < part.batches() && (batch.token() == 0 || batch.token() == token));
        return whole ? Optional.of(found) : Optional.empty();
    }

    long sizeBytes() {
        return (long) BATCH_BYTES * batches.size();
    }

    /** Whether this or another copy of the batch is staged. Each copy has files of its own. */
    boolean hasACopyOf(StagedBatch batch) {
        return batches.containsKey(Place.of(batch));
    }

    boolean has(StagedBatch batch) {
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
    }
}
