package io.tidewater.kafka;

import io.tidewater.api.table.TableName;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a task begins to read its partitions. It goes by the progress in Tidewater, and further back for tables that have
 * lost records. Where that could lose or double a record, it {@linkplain Stops stops} the task. It blocks.
 */
record Placement(Inventory inventory, Topics topics) {
    private static final String COMPACTED = "compaction may have removed some";

    /**
     * What Kafka says of a partition.
     *
     * @param firstOffset where a connector begins that has never read it, or {@link Progress#NONE} for its first record
     */
    record Sighting(Source source, @Nullable OffsetAndMetadata commit, long firstOffset) {}

    Map<TopicPartition, Bookmark> place(Map<TopicPartition, Sighting> partitions) {
        var starts = new HashMap<TopicPartition, Bookmark>();
        inventory.open(partitions.keySet()).forEach((partition, stream) -> {
            Sighting seen = Objects.requireNonNull(partitions.get(partition));
            Progress stored = stream.found();
            Progress progress = stored == null ? begin(partition, seen) : carryOn(partition, seen.source(), stored);
            requireExplained(partition, seen.commit(), progress);
            requireUncompacted(partition, seen.commit(), progress);
            starts.put(partition, findLosses(partition, stream, progress));
        });
        return starts;
    }

    private Progress carryOn(TopicPartition partition, Source source, Progress stored) {
        if (stored.move() != inventory.moveTo(source.cluster(), partition)) {
            throw Stops.otherCluster(partition);
        }
        // A topic that was deleted and made again has only new records.
        return stored.source().equals(source) ? stored : Progress.beginningAt(source, stored.move(), 0, Map.of());
    }

    private Progress begin(TopicPartition partition, Sighting seen) {
        Source source = seen.source();
        int move = inventory.moveTo(source.cluster(), partition);
        // A mirror may have renamed the topic of a partition that was left behind.
        if (inventory.progressBeside(partition).stream().anyMatch(other -> other.move() != move)) {
            throw Stops.otherCluster(partition);
        }
        OffsetAndMetadata commit = seen.commit();
        Progress imported = OldCommit.progressIn(commit, partition, source, inventory);
        if (imported != null) {
            return imported;
        }
        inventory.findEarlierTopic(partition, source).ifPresent(evidence -> {
            throw Stops.earlierTopic(partition, evidence);
        });
        if (commit != null && commit.offset() > 0 && commit.metadata().equals(source.signature())) {
            throw Stops.lostProgress(partition, commit);
        }
        Map<TableName, Cursor> cursors = inventory.findCursors(partition, source);
        long first = cursors.values().stream().mapToLong(Cursor::offset).reduce(seen.firstOffset(), Math::min);
        return Progress.beginningAt(source, move, first, cursors);
    }

    /** Whoever changed the offset behind Connect's back meant something by it, and the sink cannot tell what. */
    private static void requireExplained(
            TopicPartition partition, @Nullable OffsetAndMetadata commit, Progress progress) {
        long next = progress.reached().offset();
        if (commit != null
                && !progress.source().isOwn(commit)
                && commit.offset() != progress.setTo()
                && commit.offset() != next) {
            throw Stops.unexplainedCommit(partition, commit, next);
        }
    }

    /** The progress is saved before each commit. So a commit beyond it shows that it was restored, along with the tables. */
    private void requireUncompacted(TopicPartition partition, @Nullable OffsetAndMetadata commit, Progress progress) {
        long next = progress.reached().offset();
        if (commit != null
                && commit.offset() > next
                && commit.metadata().equals(progress.source().signature())
                && topics.mayBeCompacted(partition.topic())) {
            throw Stops.cannotRefill(partition, "Tidewater", next, COMPACTED, next);
        }
    }

    private Bookmark findLosses(TopicPartition partition, ProgressStream stream, Progress progress) {
        var lowered = new HashMap<TableName, Cursor>();
        var refills = new HashMap<TableName, Cursor>();
        boolean startsOver = progress.reached().offset() <= progress.floor();
        inventory
                .cursorsOf(progress.tables().keySet(), partition, progress.source())
                .forEach((table, present) -> {
                    boolean hasStream = !present.equals(Cursor.NONE);
                    if (!progress.isMissedBy(progress.place(), table, present) || (!hasStream && startsOver)) {
                        lowered.put(table, present);
                    } else if (hasStream) {
                        refills.put(table, present);
                    } else if (inventory.exists(table)) {
                        // A stream that was deleted has left its rows, so reading them again could double them. A
                        // table that is gone stops the task only if it gets another record.
                        throw Stops.lostStream(partition, table, progress);
                    }
                });
        Place start = refills.entrySet().stream()
                .reduce((one, other) -> other.getValue().isBefore(one.getValue()) ? other : one)
                .map(first -> refillFrom(partition, progress, first.getKey(), first.getValue()))
                .orElse(progress.place());
        return new Bookmark(stream, progress.at(progress.place(), lowered), start, refills);
    }

    /** The place keeps the cursor's epoch, so the run notices if an unclean election has since reused earlier offsets. */
    private Place refillFrom(TopicPartition partition, Progress progress, TableName table, Cursor present) {
        long from = Math.min(present.offset(), progress.reached().offset());
        if (from < progress.floor()) {
            throw Stops.cannotRefill(
                    partition, table, from, "the connector began on this topic after that", progress.floor());
        }
        if (topics.mayBeCompacted(partition.topic())) {
            throw Stops.cannotRefill(partition, table, from, COMPACTED, from);
        }
        return new Place(from, new Cursor(from, present.epoch()));
    }
}
