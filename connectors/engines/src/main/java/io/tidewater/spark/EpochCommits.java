package io.tidewater.spark;

import io.tidewater.client.Tidewater;
import io.tidewater.engine.Holder;
import io.tidewater.engine.Target;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;
import org.apache.spark.sql.connector.write.streaming.StreamingWrite;
import org.jspecify.annotations.Nullable;

/**
 * Commits each epoch of a query, with its number and digests of its input and its folder's path as the cursor.
 *
 * @param name holds the query's id, which lasts as long as its checkpoint folder, and so as long as its epochs' numbers
 */
record EpochCommits(Target target, Columns columns, String name, Map<String, String> options)
        implements StreamingWrite {
    static final String ACCEPT_EPOCH = "accept-epoch";
    static final String FOLDER = "checkpointlocation";
    static final String QUERY_NAME = "queryname";

    @Override
    public StreamingDataWriterFactory createStreamingWriterFactory(PhysicalWriteInfo info) {
        if (Boolean.parseBoolean(SparkSession.active().sparkContext().getLocalProperty("__is_continuous_processing"))) {
            throw Target.refusal(
                    "use another trigger, since a continuous one cannot replay an epoch with the same rows");
        }
        return new Tasks(target, columns, info.numPartitions(), false);
    }

    @Override
    public boolean useCommitCoordinator() {
        return false;
    }

    /** Spark replays only its last epoch with the same input. An epoch from further back would cover other rows than it did. */
    @Override
    public void commit(long epoch, WriterCommitMessage[] messages) {
        EpochOrigin origin = originOf(epoch);
        String replace = options.get(SparkWrite.REPLACE);
        boolean accepted = Long.toString(epoch).equals(options.get(ACCEPT_EPOCH));
        try (Tidewater client = target.connect()) {
            var holder = new Holder(client, target.table(), name);
            String[] cursor = Objects.requireNonNullElse(holder.cursor(), "-1").split(" ", 3);
            long stored = Long.parseLong(cursor[0]);
            if (stored == epoch && (cursor.length == 1 || origin == null || cursor[1].equals(origin.input()))) {
                return;
            }
            if (stored != epoch - 1 && !accepted) {
                throw Target.refusal("the query is at epoch " + epoch + ", but " + target + mismatch(stored, epoch)
                        + ". To accept that, set the option " + ACCEPT_EPOCH + " to " + epoch);
            }
            if (stored < 0 && origin != null && replace == null && !accepted) {
                refuseUsedFolder(client, origin);
            }
            holder.commit(
                    Tasks.outputs(messages),
                    epoch + (origin == null ? "" : " " + origin.input() + " " + origin.folder()),
                    columns.checked(replace, holder.table()));
        }
    }

    /** A query whose folder was deleted has a new id, and starts its input over. */
    private void refuseUsedFolder(Tidewater client, EpochOrigin origin) {
        for (var earlier : client.listTransactions(target.table())) {
            if (String.valueOf(earlier.cursor()).endsWith(" " + origin.folder())) {
                throw Target.refusal(
                        target + " has the rows of an earlier query in this checkpoint folder, so going on could"
                                + " store them twice. To accept that, delete the transaction " + earlier.name());
            }
        }
    }

    private static String mismatch(long stored, long epoch) {
        if (stored == epoch) {
            return " has that epoch with other input, as from a copy of the checkpoint folder, so going on would store"
                    + " rows twice";
        }
        return (stored < 0 ? " has none of its epochs" : " has its rows up to epoch " + stored) + ", so going on would "
                + (stored > epoch ? "store rows twice" : "leave rows out");
    }

    /** Gives null if Spark has drawn the folder's name, and so will not use it again. */
    private @Nullable EpochOrigin originOf(long epoch) {
        String folder = options.get(FOLDER);
        if (folder != null) {
            return EpochOrigin.read(folder, epoch);
        }
        String shared = SparkSession.active().conf().get("spark.sql.streaming.checkpointLocation", null);
        return shared == null || !options.containsKey(QUERY_NAME)
                ? null
                : EpochOrigin.read(new Path(shared, options.get(QUERY_NAME)).toString(), epoch);
    }

    /** Parts that nobody commits expire. */
    @Override
    public void abort(long epoch, WriterCommitMessage[] messages) {}
}
