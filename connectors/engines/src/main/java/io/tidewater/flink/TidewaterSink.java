package io.tidewater.flink;

import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Schema;
import io.tidewater.client.stream.FormerNames;
import io.tidewater.client.stream.NamedRows;
import io.tidewater.engine.Rows;
import io.tidewater.engine.Target;
import io.tidewater.engine.TaskOutput;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.apache.flink.api.common.RuntimeExecutionMode;
import org.apache.flink.api.connector.sink2.Committer;
import org.apache.flink.api.connector.sink2.CommitterInitContext;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.StatefulSinkWriter;
import org.apache.flink.api.connector.sink2.SupportsCommitter;
import org.apache.flink.api.connector.sink2.SupportsWriterState;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.ExecutionOptions;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.core.execution.CheckpointingMode;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessage;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessageTypeInfo;
import org.apache.flink.streaming.api.connector.sink2.CommittableWithLineage;
import org.apache.flink.streaming.api.connector.sink2.SupportsPreCommitTopology;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.CheckpointConfig;
import org.apache.flink.streaming.api.operators.InputFormatOperatorFactory;
import org.apache.flink.streaming.api.transformations.LegacySourceTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.streaming.api.transformations.WithBoundedness;
import org.apache.flink.util.function.SerializableFunction;
import org.apache.flink.util.function.SerializableSupplier;

/**
 * Stores each checkpoint's rows in a table, all together and once, when that checkpoint completes. It needs a uid.
 *
 * <pre>{@code
 * clicks.sinkTo(TidewaterSink.of(Map.of("table", "web.clicks"), click -> Map.of("id", click.id()))).uid("clicks");
 * }</pre>
 */
public final class TidewaterSink<T>
        implements Sink<T>,
                SupportsWriterState<T, Subtask.State>,
                SupportsCommitter<Commit>,
                SupportsPreCommitTopology<TaskOutput, Commit> {
    static final String ALLOW_REWIND = "allow-rewind";

    private static final String CUT_NANOSECONDS = "cut-nanoseconds";

    private static final long serialVersionUID = 1;

    private final Target target;
    private final boolean allowRewind;
    private final SerializableSupplier<Rows.Factory<? super T>> rows;
    private final boolean hasUid;

    /** The names of the graphs that it is part of. Flink copies the sink to its tasks only once a graph is built. */
    private final List<String> graphs = new ArrayList<>();

    TidewaterSink(Map<String, String> options, SerializableSupplier<Rows.Factory<? super T>> rows, boolean hasUid) {
        this.allowRewind = isOn(ALLOW_REWIND, options);
        this.target = Target.of(options, List.of(ALLOW_REWIND));
        this.rows = rows;
        this.hasUid = hasUid;
    }

    /** {@code toRow} gives a record's values by column name, as the Java client takes them. */
    public static <T> TidewaterSink<T> of(Map<String, String> options, SerializableFunction<T, Map<String, ?>> toRow) {
        var others = new HashMap<>(options);
        others.remove(CUT_NANOSECONDS);
        if (!isOn(CUT_NANOSECONDS, options)) {
            // A running job of the last release holds this lambda. Java finds it again only if it captures the same
            // variables, and is the first of its kind here.
            return new TidewaterSink<T>(
                    others, () -> (table, names, bring) -> new ByName<>(names, bring, toRow, false), true);
        }
        return new TidewaterSink<T>(
                others, () -> (table, names, bring) -> new ByName<>(names, bring, toRow, true), true);
    }

    private static boolean isOn(String option, Map<String, String> options) {
        String value = options.getOrDefault(option, "false");
        if (!value.matches("(?i)true|false")) {
            throw Target.refusal("the option " + option + " is true or false");
        }
        return Boolean.parseBoolean(value);
    }

    private static final class ByName<T> implements Rows<T> {
        private final SerializableFunction<T, Map<String, ?>> toRow;
        private final NamedRows rows;
        private FormerNames names;

        ByName(
                FormerNames first,
                Function<Schema, FormerNames> bring,
                SerializableFunction<T, Map<String, ?>> toRow,
                boolean cutsNanoseconds) {
            this.toRow = toRow;
            names = first;
            rows = new NamedRows(
                    List.of(), first.schema(), first.rounding().cuttingNanoseconds(cutsNanoseconds), columns -> {
                        names = bring.apply(columns);
                        return names.schema();
                    });
        }

        @Override
        public void add(T record) {
            addRow(toRow.apply(record));
        }

        private void addRow(Map<String, ?> row) {
            FormerNames used = names;
            rows.add(used.isEmpty() ? row : used.rename(row, (type, value) -> value))
                    .ifPresent(bad -> {
                        if (used.equals(names)) {
                            throw bad.atRow(-1);
                        }
                        // Bringing a column has also shown a rename.
                        addRow(row);
                    });
        }

        @Override
        public RowBatchBuilder builder() {
            return rows.builder();
        }
    }

    @Override
    public SinkWriter<T> createWriter(WriterInitContext context) {
        return restoreWriter(context, List.of());
    }

    @Override
    public StatefulSinkWriter<T, Subtask.State> restoreWriter(
            WriterInitContext context, Collection<Subtask.State> saved) {
        String job = (graphs.isEmpty() ? "" : graphs.get(graphs.size() - 1)) + "-"
                + context.getJobInfo().getJobId();
        return new Subtask<>(target, rows.get(), context.getTaskInfo().getNumberOfParallelSubtasks(), job, saved);
    }

    @Override
    public SimpleVersionedSerializer<Subtask.State> getWriterStateSerializer() {
        return Codec.STATE;
    }

    /**
     * The graph is named here, so that the name lasts through failovers that have no checkpoint to restore. Flink's id for
     * the job would not do alone, since separate submissions can share one.
     */
    @Override
    public DataStream<CommittableMessage<Commit>> addPreCommitTopology(
            DataStream<CommittableMessage<TaskOutput>> outputs) {
        refuseOldFlink();
        refuseIfNeverCommitted(outputs);
        CheckpointConfig checkpoints = outputs.getExecutionEnvironment().getCheckpointConfig();
        refuseIfRepeated(checkpoints, outputs.getExecutionEnvironment().getConfiguration());
        String graph = UUID.randomUUID().toString();
        graphs.add(graph);
        var commits = outputs.global()
                .transform(
                        "Gather",
                        CommittableMessageTypeInfo.of(() -> Codec.COMMIT),
                        new Gatherer(target, graph, allowRewind, checkpoints.isCheckpointingEnabled()))
                .forceNonParallel();
        // Flink puts the sink's own uid before it, and refuses a sink that has none.
        return (hasUid ? commits.uid("gather") : commits).global();
    }

    /** In 1.20.0, this constructor takes a Long. */
    private static void refuseOldFlink() {
        try {
            var unused = CommittableWithLineage.class.getConstructor(Object.class, long.class, int.class);
        } catch (NoSuchMethodException missing) {
            throw Target.refusal("the Tidewater sink needs Flink 1.20.1 or later");
        }
    }

    /** Flink's own getter says AT_LEAST_ONCE for any batch job, which takes no checkpoints. */
    private static void refuseIfRepeated(CheckpointConfig checkpoints, ReadableConfig settings) {
        if (checkpoints.isCheckpointingEnabled()
                && settings.get(ExecutionOptions.RUNTIME_MODE) != RuntimeExecutionMode.BATCH
                && settings.get(CheckpointingOptions.CHECKPOINTING_CONSISTENCY_MODE)
                        != CheckpointingMode.EXACTLY_ONCE) {
            throw Target.refusal("set " + CheckpointingOptions.CHECKPOINTING_CONSISTENCY_MODE.key()
                    + " to EXACTLY_ONCE, or a failover could store rows twice");
        }
    }

    /** Flink would run such a job, and even call it finished, without ever asking for a commit. */
    private static void refuseIfNeverCommitted(DataStream<?> outputs) {
        ReadableConfig settings = outputs.getExecutionEnvironment().getConfiguration();
        boolean checkpoints =
                outputs.getExecutionEnvironment().getCheckpointConfig().isCheckpointingEnabled();
        List<Transformation<?>> unbounded = outputs.getTransformation().getTransitivePredecessors().stream()
                .filter(TidewaterSink::mayNeverEnd)
                .toList();
        // A source of the older kind may end though it calls itself unbounded.
        boolean endless = unbounded.stream().anyMatch(SourceTransformation.class::isInstance);
        if (!unbounded.isEmpty() && !checkpoints) {
            throw Target.refusal("turn on checkpoints, with " + CheckpointingOptions.CHECKPOINTING_INTERVAL.key()
                    + ". This job's input is unbounded, so without them no row would be stored");
        }
        if (!endless
                && checkpoints
                && settings.get(ExecutionOptions.RUNTIME_MODE) == RuntimeExecutionMode.STREAMING
                && !settings.get(CheckpointingOptions.ENABLE_CHECKPOINTS_AFTER_TASKS_FINISH)) {
            throw Target.refusal("turn on " + CheckpointingOptions.ENABLE_CHECKPOINTS_AFTER_TASKS_FINISH.key()
                    + ", or the rows after this job's last checkpoint would not be stored");
        }
    }

    /** An input format, such as SQL's VALUES, has a fixed list of splits, though Flink calls it unbounded. */
    private static boolean mayNeverEnd(Transformation<?> step) {
        return step instanceof WithBoundedness source
                && source.getBoundedness() != Boundedness.BOUNDED
                && !(step instanceof LegacySourceTransformation<?> older
                        && older.getOperatorFactory() instanceof InputFormatOperatorFactory);
    }

    @Override
    public Committer<Commit> createCommitter(CommitterInitContext context) {
        return new TableCommitter(
                target.connect(), cursor -> allowRewind && graphs.stream().noneMatch(cursor.job()::startsWith));
    }

    @Override
    public SimpleVersionedSerializer<TaskOutput> getWriteResultSerializer() {
        return Codec.OUTPUT;
    }

    @Override
    public SimpleVersionedSerializer<Commit> getCommittableSerializer() {
        return Codec.COMMIT;
    }
}
