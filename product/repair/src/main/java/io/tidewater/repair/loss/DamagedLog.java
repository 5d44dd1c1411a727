package io.tidewater.repair.loss;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Chain;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.LogPlace;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.RepairFences;
import io.tidewater.core.shard.state.Reconciler;
import io.tidewater.core.shard.state.ShardState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What is left of one shard's history.
 *
 * @param state its last whole state
 * @param reached how far its log is known to have come
 * @param marked the highest position that a marker names
 * @param beyond the stored objects that no replay gets to, in order of position, from every segment
 * @param damaged the keys of the log objects and snapshots after its last whole state that are stored, but no longer as they were written
 * @param fences all its links and claims that are still stored
 * @param lastEpoch the highest that anything stored shows
 */
record DamagedLog(
        ShardState state,
        long reached,
        long marked,
        List<LogObject> beyond,
        List<String> damaged,
        List<LogPlace> fences,
        long lastEpoch) {
    private static final LogRecord.Claim STAND_IN = new LogRecord.Claim("accept-loss", "stand-in");

    ShardId shard() {
        return state.shard();
    }

    /** The same, given that this snapshot is damaged. It shows how far the log had come, and nothing else. */
    DamagedLog withoutSnapshot(String key) {
        long position = Keys.numberIn(key);
        if (state.position() >= position) {
            throw new TidewaterException(
                    ErrorCode.CORRUPT,
                    "object " + key
                            + " is damaged, but all that it stands for is still there. Delete it, and nothing is lost");
        }
        return new DamagedLog(
                state,
                Math.max(reached, position),
                marked,
                beyond,
                Stream.concat(damaged.stream(), Stream.of(key)).toList(),
                fences,
                lastEpoch);
    }

    boolean isShort() {
        return state.position() < reached;
    }

    /**
     * A claim at the log's next position, with an epoch that does not follow. It deposes the owner like any other, but no
     * replay gets past it, so nobody can claim the shard until a snapshot covers it.
     */
    LogObject fence(long nowMillis) {
        return new LogObject(
                shard().name(),
                state.chain().placeOf(reached + 1),
                lastEpoch + Reconciler.LEAP,
                nowMillis,
                List.of(RepairFences.AFTER_A_LOSS));
    }

    /** Rule R3: a deposed owner could write where a fence has gone. No replay follows an epoch of 0. */
    Stream<LogObject> standIns(boolean ofStoredFences) {
        return state.chain().kept(state.fences()).stream()
                .filter(place -> fences.contains(place) == ofStoredFences)
                .map(this::standIn);
    }

    /**
     * A stand-in for the first position of each gap below the fence, and for the end of each segment that the loss has cut off. An
     * owner that stopped just before one finds its own last objects whole, and would take the position and acknowledge. It may
     * never have met a lost link there, or be the last owner of a log that only seemed short.
     */
    List<LogObject> plugs() {
        if (!isShort()) {
            return List.of();
        }
        var open = new LinkedHashSet<>(List.of(state.chain().placeOf(state.position() + 1)));
        beyond.stream()
                .filter(object ->
                        !RepairFences.isFence(object) && !object.records().contains(STAND_IN))
                .forEach(object -> open.add(object.placeAfter()));
        damagedLog().forEach(place -> open.add(place.next()));
        beyond.forEach(object -> open.remove(object.place()));
        damagedLog().forEach(open::remove);
        open.remove(state.chain().placeOf(reached + 1));
        return open.stream().map(this::standIn).toList();
    }

    /** What replaces each damaged log object, which may have been a link. */
    List<LogObject> replacements() {
        return damagedLog().map(this::standIn).toList();
    }

    private Stream<LogPlace> damagedLog() {
        return damaged.stream().filter(Keys::isInALog).map(LogPlace::of);
    }

    private LogObject standIn(LogPlace place) {
        return new LogObject(shard().name(), place, 0, 0, List.of(STAND_IN));
    }

    /** The last position that an owner may have counted, as far as this object beyond the manifest tells. */
    static long extentOf(LogObject object, ShardState state) {
        boolean endsItsSegment = RepairFences.isFence(object)
                || (object.records().contains(STAND_IN)
                        && !object.place().segment().equals(state.chain().last()));
        return object.position() - (endsItsSegment ? 1 : 0);
    }

    /** The positions of the fences that lie on its chain. */
    List<Long> ownFences() {
        return fences.stream()
                .filter(this::isOnChain)
                .map(LogPlace::position)
                .distinct()
                .sorted()
                .toList();
    }

    /** Its chain, with all the other fences as stops. */
    Chain chain() {
        return new Chain(
                state.chain().starts(),
                fences.stream().filter(place -> !isOnChain(place)).distinct().toList());
    }

    private boolean isOnChain(LogPlace place) {
        return state.chain().placeOf(place.position()).equals(place);
    }

    boolean isFenced() {
        return storedFence().isPresent();
    }

    Optional<LogObject> storedFence() {
        return beyond.stream()
                .filter(object ->
                        RepairFences.isFence(object) && object.position() > reached && isOnChain(object.place()))
                .findFirst();
    }

    /** The tables that the objects beyond the hole speak of. */
    Stream<TableName> tablesBeyond() {
        return beyond.stream().flatMap(object -> object.records().stream()).flatMap(record -> {
            if (record instanceof LogRecord.Create create) {
                return Stream.of(create.definition().name());
            }
            return record instanceof LogRecord.Append || record instanceof LogRecord.Uploaded
                    ? Stream.of(((LogRecord.OfTablet) record).tablet().table())
                    : Stream.empty();
        });
    }
}
