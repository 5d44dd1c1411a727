package io.tidewater.repair.loss;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.Bars;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.shard.state.Manifest;
import io.tidewater.core.shard.state.Reconciler;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What is left of one shard's history.
 *
 * @param manifest its last whole state
 * @param reached how far its log is known to have come
 * @param beyond the stored objects that no replay gets to, in order
 * @param damaged the keys of the log objects and snapshots after its last whole state that are stored, but no longer as they were written
 * @param fences the positions of all its claims that are still stored
 * @param lastEpoch the highest that anything stored shows
 */
record DamagedLog(
        Manifest manifest,
        long reached,
        List<LogObject> beyond,
        List<String> damaged,
        List<Long> fences,
        long lastEpoch) {
    private static final LogRecord.Claim STAND_IN = new LogRecord.Claim("accept-loss", "stand-in");

    ShardId shard() {
        return manifest.shard();
    }

    /** The same, given that this snapshot is damaged. It shows how far the log had come, and nothing else. */
    DamagedLog withoutSnapshot(String key) {
        long position = Keys.numberIn(key);
        if (manifest.position() >= position) {
            throw new TidewaterException(
                    ErrorCode.CORRUPT,
                    "object " + key
                            + " is damaged, but all that it stands for is still there. Delete it, and nothing is lost");
        }
        return new DamagedLog(
                manifest,
                Math.max(reached, position),
                beyond,
                Stream.concat(damaged.stream(), Stream.of(key)).toList(),
                fences,
                lastEpoch);
    }

    boolean isShort() {
        return manifest.position() < reached;
    }

    /**
     * A claim at the log's next position, with an epoch that does not follow. It deposes the owner like any other, but no
     * replay gets past it, so nobody can claim the shard until a snapshot covers it.
     */
    LogObject bar(long nowMillis) {
        return new LogObject(
                shard().name(), reached + 1, lastEpoch + Reconciler.LEAP, nowMillis, List.of(Bars.AFTER_A_LOSS));
    }

    /** Rule R3: a deposed owner could write where a fence has gone. No replay follows an epoch of 0. */
    List<LogObject> standIns() {
        return manifest.fences().stream()
                .filter(position -> !fences.contains(position))
                .map(position -> standIn(shard(), position))
                .toList();
    }

    /**
     * A stand-in for the first position of each gap below the bar. An owner that stopped just before one finds its own last
     * objects whole, and would take the position and acknowledge. It may never have met a lost claim there, or be the last
     * owner of a log that only seemed short.
     */
    List<LogObject> plugs() {
        var taken = new TreeSet<>(List.of(manifest.position()));
        beyond.forEach(object -> taken.add(object.position()));
        damagedLog().forEach(key -> taken.add(Keys.numberIn(key)));
        Set<Long> ours = beyond.stream()
                .filter(object -> Bars.isBar(object) || object.records().contains(STAND_IN))
                .map(LogObject::position)
                .collect(Collectors.toSet());
        return taken.stream()
                .filter(position -> position < reached && !ours.contains(position) && !taken.contains(position + 1))
                .map(position -> standIn(shard(), position + 1))
                .toList();
    }

    /** What replaces each damaged log object, which may have been a claim. */
    List<LogObject> replacements() {
        return damagedLog().map(key -> standIn(shard(), Keys.numberIn(key))).toList();
    }

    private Stream<String> damagedLog() {
        return damaged.stream().filter(key -> key.startsWith(Keys.logOf(shard())));
    }

    private static LogObject standIn(ShardId shard, long position) {
        return new LogObject(shard.name(), position, 0, 0, List.of(STAND_IN));
    }

    boolean isBarred() {
        return !beyond.isEmpty()
                && Bars.isBar(beyond.getLast())
                && beyond.getLast().position() > reached;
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
