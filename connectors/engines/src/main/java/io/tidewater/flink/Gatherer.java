package io.tidewater.flink;

import io.tidewater.client.Tidewater;
import io.tidewater.engine.Target;
import io.tidewater.engine.TaskOutput;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessage;
import org.apache.flink.streaming.api.connector.sink2.CommittableSummary;
import org.apache.flink.streaming.api.connector.sink2.CommittableWithLineage;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/** The one operator that joins all the writers' outputs into a numbered commit for each checkpoint. */
final class Gatherer extends AbstractStreamOperator<CommittableMessage<Commit>>
        implements OneInputStreamOperator<CommittableMessage<TaskOutput>, CommittableMessage<Commit>> {
    private static final long serialVersionUID = 1;

    private final Target target;
    private final boolean allowRewind;
    private final String graph;
    private final boolean withoutCheckpoints;

    private final List<TaskOutput> outputs = new ArrayList<>();
    private String job = "";
    private String name = "";
    private long lastNumber;
    private long lastCheckpoint;

    @SuppressWarnings("NullAway.Init") // initializeState
    private transient ListState<Tuple3<String, String, Long>> lastCommit;

    Gatherer(Target target, String graph, boolean allowRewind, boolean checkpoints) {
        this.target = target;
        this.graph = graph;
        this.allowRewind = allowRewind;
        this.withoutCheckpoints = !checkpoints;
    }

    @Override
    public void initializeState(StateInitializationContext context) throws Exception {
        super.initializeState(context);
        lastCheckpoint = context.getRestoredCheckpointId().orElse(0);
        lastCommit = context.getOperatorStateStore()
                .getListState(new ListStateDescriptor<>(
                        "table-name-number", Types.TUPLE(Types.STRING, Types.STRING, Types.LONG)));
        job = graph + "-" + getRuntimeContext().getJobInfo().getJobId();
        name = "flink/" + job;
        boolean restored = false;
        for (Tuple3<String, String, Long> saved : lastCommit.get()) {
            if (saved.f0.equals(target.table())) {
                name = saved.f1;
                lastNumber = saved.f2;
                restored = true;
            }
        }
        Commit.Cursor stored = fetchCursor();
        // A job that starts over after its last commit makes the same cursor again, and the committer skips it.
        if (stored.number() > lastNumber && (restored || stored.checkpoint() != 0)) {
            rewindFrom(stored);
        }
    }

    /** Opening the name would fence the committer. */
    private Commit.Cursor fetchCursor() {
        try (Tidewater client = target.connect()) {
            return Commit.Cursor.parse(client.listTransactions(target.table()).stream()
                    .filter(stored -> stored.name().equals(name))
                    .findAny()
                    .map(stored -> stored.cursor())
                    .orElse(null));
        }
    }

    /**
     * Refuses now, before the job has taken a checkpoint with rows that could never be stored. One that may rewind keeps the name
     * and counts on from the table's number, so that its commits overtake every earlier savepoint.
     */
    private void rewindFrom(Commit.Cursor stored) {
        if (!allowRewind || stored.job().equals(job)) {
            throw Target.refusal(target + " has rows from later checkpoints than this one, which would be stored"
                    + " twice. Restore the latest, or set the option " + TidewaterSink.ALLOW_REWIND + " to true");
        }
        lastNumber = stored.number();
    }

    @Override
    public void processElement(StreamRecord<CommittableMessage<TaskOutput>> record) {
        if (record.getValue() instanceof CommittableWithLineage<TaskOutput> message) {
            outputs.add(message.getCommittable());
        }
    }

    @Override
    public void prepareSnapshotPreBarrier(long checkpoint) throws Exception {
        emit(checkpoint, false);
        lastCheckpoint = checkpoint;
        lastCommit.update(List.of(Tuple3.of(target.table(), name, lastNumber)));
    }

    @Override
    public void finish() {
        emit(lastCheckpoint + 1, true);
    }

    @SuppressWarnings("deprecation") // Flink 1.20 has no other constructor.
    private void emit(long checkpoint, boolean atEnd) {
        if (!outputs.isEmpty()) {
            var cursor = new Commit.Cursor(++lastNumber, job, atEnd ? 0 : checkpoint);
            var commit = new Commit(target.table(), name, cursor, List.copyOf(outputs));
            outputs.clear();
            // Without checkpoints, all commits are due together. But Flink 1.20.2 and 2.1.0 then leave out those whose
            // label is above 1, as after a savepoint (FLINK-38370).
            long label = withoutCheckpoints ? Long.MIN_VALUE + lastNumber : checkpoint;
            output.collect(new StreamRecord<>(new CommittableSummary<>(0, 1, label, 1, 1, 0)));
            output.collect(new StreamRecord<>(new CommittableWithLineage<>(commit, label, 0)));
        }
    }
}
