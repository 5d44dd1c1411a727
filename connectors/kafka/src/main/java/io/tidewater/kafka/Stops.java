package io.tidewater.kafka;

import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;

/** The errors that stop a task until an operator decides where it should go on. Each says what to do. */
final class Stops {
    private Stops() {}

    static ConnectException otherCluster(TopicPartition partition) {
        return new ConnectException("the connector last read from another Kafka cluster, so the tables may have records"
                + " of " + partition + " already. " + setTo("that of its first new record")
                + ", and do so for every partition. If this is a second connector of the same name, give it its own "
                + SinkSettings.PROGRESS_TABLE + " instead");
    }

    static ConnectException earlierTopic(TopicPartition partition, String evidence) {
        return new ConnectException(evidence + ", so it may have records of " + partition + " from a mirror or under"
                + " another topic id. " + setTo("that of its first new record") + ", which is 0 if all are new");
    }

    static ConnectException unexplainedCommit(TopicPartition partition, OffsetAndMetadata commit, long next) {
        return new ConnectException("the offset " + commit.offset() + " that is committed for " + partition
                + " was set neither by the sink nor through Connect, but perhaps by kafka-consumer-groups, a mirror or"
                + " enable.auto.commit. " + setTo(commit.offset()) + " if that was meant, or to " + next
                + " to go on where the sink stood");
    }

    static ConnectException lostProgress(TopicPartition partition, OffsetAndMetadata commit) {
        return new ConnectException("Tidewater has no progress for " + partition + ", though the sink has committed the"
                + " offset " + commit.offset()
                + ". Its progress table may have been dropped or restored, or the settings"
                + " may now name another. " + setTo(0) + " to store whatever the tables lack (or to where the connector"
                + " last moved to a mirror), or to " + commit.offset() + " to go on where the sink stood");
    }

    static ConnectException lostStream(TopicPartition partition, TableName table, Progress progress) {
        String start = progress.isFloorInDoubt()
                ? "0 (or " + progress.floor() + " if the connector moved to a mirror there)"
                : Long.toString(progress.floor());
        return new ConnectException(table + " had records of " + partition + ", but no longer has the stream that"
                + " counted them, as after a drop or a restore. " + setTo(start) + " to store them again, or to "
                + progress.reached().offset() + " to go on without them");
    }

    static ConnectException cannotReset(TopicPartition partition, long floor) {
        return new ConnectException("release 0.4 read " + partition + " from offset " + floor + " on, and did not note"
                + " whether the earlier records are a mirror's copies of stored ones, so the sink cannot reset it. "
                + setTo(0) + " to store whatever the tables lack, or to " + floor + " if they are such copies");
    }

    /** @param next the first offset from which the tables can safely be given records */
    static ConnectException cannotRefill(TopicPartition partition, Object loser, long from, String why, long next) {
        return new ConnectException(loser + " has lost its records of " + partition + " from offset " + from + " on, as"
                + " in a restore, and " + why + ". " + setTo(next) + " to go on with those that Kafka has from there");
    }

    static ConnectException gap(TopicPartition partition, long needed, long earliest) {
        return new ConnectException("Kafka has deleted the offsets " + needed + " to " + (earliest - 1) + " of "
                + partition + " before the sink could store them. " + setTo(earliest) + " to go on without them");
    }

    static ConnectException otherKey(Row row, TableDefinition table) {
        PrimaryKey key = table.primaryKey();
        String why = "its key is " + String.join(", ", row.key()) + ", but " + table.name()
                + (key == null ? " has no key" : " has the key " + key.namedIn(table.schema()))
                + ". Rename the column if the source has done so, or use a new table";
        return new ConnectException(DeadLetters.cannotStore(row.record(), why));
    }

    /** The record is beyond the table's cursor by its offset, and before it by its leader. */
    static BrokenRun earlierLeader(SinkRecord record, TableName table) {
        String why = "it is from an earlier leader than the last record in " + table + ", as after two unclean leader"
                + " elections, so it may be stored already. If a restart does not help: "
                + setTo("that of the next leader's first record");
        return new BrokenRun(BrokenRun.Remedy.STOP, DeadLetters.cannotStore(record, why));
    }

    static String setTo(Object offset) {
        return "Stop the connector, and use Connect's PATCH /connectors/NAME/offsets to set this partition's offset to "
                + offset;
    }
}
