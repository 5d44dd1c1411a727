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
    private final String job;
    private final boolean allowRewind;
    private final List<TaskOutput> outputs = new ArrayList<>();
    private String name;
    private long lastNumber;
    private long lastCheckpoint;

    @SuppressWarnings("NullAway.Init") // initializeState
    private transient ListState<Tuple3<String, String, Long>> lastCommit;

    Gatherer(Target target, String job, boolean allowRewind) {
        this.target = target;
        this.job = job;
        this.allowRewind = allowRewind;
        this.name = "flink/" + job;
    }

    @Override
    public void initializeState(StateInitializationContext context) throws Exception {
        super.initializeState(context);
        lastCheckpoint = context.getRestoredCheckpointId().orElse(0);
        lastCommit = context.getOperatorStateStore()
                .getListState(new ListStateDescriptor<>(
                        "table-name-number", Types.TUPLE(Types.STRING, Types.STRING, Types.LONG)));
        for (Tuple3<String, String, Long> saved : lastCommit.get()) {
            // A job that may rewind leaves an earlier job's name, whose next numbers may be taken.
            if (saved.f0.equals(target.table()) && (!allowRewind || saved.f1.equals(name))) {
                name = saved.f1;
                lastNumber = saved.f2;
                refuseRewind();
            }
        }
    }

    /** Now, before the job has taken a checkpoint with rows that could never be stored. */
    private void refuseRewind() {
        try (Tidewater client = target.connect()) {
            if (client.listTransactions(target.table()).stream()
                    .anyMatch(stored -> stored.name().equals(name)
                            && Commit.Cursor.parse(stored.cursor()).number() > lastNumber)) {
                throw Target.refusal(target + " has rows from later checkpoints than this one, which would be stored"
                        + " twice. Restore the latest, or set the option " + TidewaterSink.ALLOW_REWIND + " to true");
            }
        }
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
            output.collect(new StreamRecord<>(new CommittableSummary<>(0, 1, checkpoint, 1, 1, 0)));
            output.collect(new StreamRecord<>(new CommittableWithLineage<>(commit, checkpoint, 0)));
        }
    }
}
