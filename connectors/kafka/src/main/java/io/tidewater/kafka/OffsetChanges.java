package io.tidewater.kafka;

import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Records in Tidewater that an operator sets or resets offsets, at the moment when Connect is asked to. A task could not work that
 * out afterwards: Kafka's commit does not say whether a skip came before a restore or after it, and a reset erases it. It blocks.
 */
record OffsetChanges(Inventory inventory, Topics topics) {
    /**
     * Refuses the whole request before it stores any of it.
     *
     * @param asked has null for each partition that is reset. It is empty if a connector without commits is reset
     */
    void record(Map<TopicPartition, @Nullable Long> asked) {
        var offsets = new HashMap<TopicPartition, @Nullable Long>(asked);
        if (asked.isEmpty()) {
            inventory.partitions().forEach(partition -> offsets.put(partition, null));
        }
        Map<TopicPartition, Source> sources = topics.fetchSources(offsets.keySet());
        offsets.forEach((partition, offset) -> {
            if (offset != null && !sources.containsKey(partition)) {
                throw Topics.unknown(partition);
            }
        });
        var commits = topics.fetchCommits(sources.keySet());
        var earliest = topics.fetchEarliest(sources.keySet());
        var ends = topics.fetchEnds(sources.keySet());
        var changes = new HashMap<ProgressStream, Progress>();
        inventory.open(sources.keySet()).forEach((partition, stream) -> {
            Source source = Objects.requireNonNull(sources.get(partition));
            Long offset = offsets.get(partition);
            long end = Waits.await(Objects.requireNonNull(ends.get(partition)), "Kafka");
            if (offset != null && offset > end) {
                throw new ConnectException(partition + " ends at offset " + end + ", so it cannot be set to " + offset);
            }
            Progress known = progressOf(partition, stream, source, commits.get(partition));
            if (known != null || offset != null) {
                long first = Waits.await(Objects.requireNonNull(earliest.get(partition)), "Kafka");
                changes.put(stream, change(partition, source, known, offset, first));
            }
        });
        Futures.await(Futures.all(changes.entrySet().stream()
                .map(change -> change.getKey().save(change.getValue()))
                .toList()));
    }

    private @Nullable Progress progressOf(
            TopicPartition partition, ProgressStream stream, Source source, @Nullable OffsetAndMetadata commit) {
        Progress stored = stream.found();
        return stored != null ? stored : OldCommit.progressIn(commit, partition, source, inventory);
    }

    private Progress change(
            TopicPartition partition, Source source, @Nullable Progress known, @Nullable Long offset, long earliest) {
        int move = inventory.moveTo(source.cluster(), partition);
        if (offset == null && known != null && known.move() != move) {
            throw Stops.otherCluster(partition);
        }
        // On any other topic, the records before the offset may be a mirror's copies of stored ones.
        Progress before =
                known != null && known.move() == move && known.source().equals(source)
                        ? known
                        : Progress.beginningAt(source, move, Objects.requireNonNullElse(offset, 0L), Map.of());
        if (offset == null && before.isFloorInDoubt() && before.floor() > earliest) {
            throw Stops.cannotReset(partition, before.floor());
        }
        long next = Math.max(earliest, Objects.requireNonNullElse(offset, before.floor()));
        // The operator accepts what the tables have lost by now, but nothing that they lose later.
        Map<TableName, Cursor> cursors =
                new LinkedHashMap<>(inventory.cursorsOf(before.tables().keySet(), partition, source));
        cursors.putAll(inventory.findCursors(partition, source));
        return new Progress(
                source,
                move,
                Math.max(earliest, Math.min(before.floor(), next)),
                before.isFloorInDoubt() && next >= before.floor() && earliest < before.floor(),
                Objects.requireNonNullElse(offset, Progress.NONE),
                Place.at(next),
                skipsUpTo(partition, before.at(before.place(), cursors), next, earliest),
                cursors);
    }

    private static List<Progress.Skip> skipsUpTo(TopicPartition partition, Progress before, long next, long earliest) {
        var skips = new ArrayList<>(before.withoutSkipsFrom(next).skips());
        // Tables are ahead of the place after a reset or a kill. What they have stored must come back in a refill.
        long from = before.tables().values().stream()
                .mapToLong(Cursor::offset)
                .reduce(before.reached().offset(), Math::max);
        if (!skips.isEmpty() && skips.get(skips.size() - 1).to() == from && from < next) {
            from = skips.remove(skips.size() - 1).from();
        }
        if (from < next) {
            skips.add(new Progress.Skip(from, next));
        }
        skips.removeIf(skip -> skip.to() <= earliest);
        if (skips.size() > ProgressText.MOST_SKIPS) {
            throw new ConnectException(
                    "the sink remembers " + ProgressText.MOST_SKIPS + " skips among the records that " + partition
                            + " still has, and this would be one more. Use errors.tolerance for bad records");
        }
        return skips;
    }
}
