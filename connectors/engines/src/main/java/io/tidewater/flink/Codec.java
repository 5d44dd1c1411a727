package io.tidewater.flink;

import io.tidewater.engine.OpenNames;
import io.tidewater.engine.TaskOutput;
import java.io.IOException;
import java.util.ArrayList;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.core.memory.DataOutputView;

/** How outputs and commits lie in checkpoints and savepoints. Later releases must go on reading each version. */
record Codec<T>(Encoder<T> encoder, Decoder<T> decoder) implements SimpleVersionedSerializer<T> {
    static final Codec<TaskOutput> OUTPUT = new Codec<>(Codec::writeOutput, Codec::readOutput);
    static final Codec<Commit> COMMIT = new Codec<>(Codec::writeCommit, Codec::readCommit);
    static final Codec<Subtask.State> STATE = new Codec<>(Codec::writeState, Codec::readState);

    private static final int VERSION = 1;

    interface Encoder<T> {
        void write(T value, DataOutputView out) throws IOException;
    }

    interface Decoder<T> {
        T read(DataInputView in) throws IOException;
    }

    @Override
    public int getVersion() {
        return VERSION;
    }

    @Override
    public byte[] serialize(T value) throws IOException {
        var out = new DataOutputSerializer(256);
        encoder.write(value, out);
        return out.getCopyOfBuffer();
    }

    @Override
    public T deserialize(int version, byte[] bytes) throws IOException {
        if (version != VERSION) {
            throw new IOException("this state was written by a later release of the Tidewater sink");
        }
        return decoder.read(new DataInputDeserializer(bytes));
    }

    private static void writeOutput(TaskOutput output, DataOutputView out) throws IOException {
        out.writeUTF(output.tableId());
        out.writeBoolean(output instanceof TaskOutput.Carried);
        if (output instanceof TaskOutput.Carried carried) {
            out.writeInt(carried.schemaId());
            out.writeBoolean(carried.doubles());
            out.writeInt(carried.rows().length);
            out.write(carried.rows());
        } else {
            out.writeUTF(((TaskOutput.Staged) output).part());
        }
    }

    private static TaskOutput readOutput(DataInputView in) throws IOException {
        String tableId = in.readUTF();
        if (!in.readBoolean()) {
            return new TaskOutput.Staged(tableId, in.readUTF());
        }
        int schemaId = in.readInt();
        boolean doubles = in.readBoolean();
        byte[] rows = new byte[in.readInt()];
        in.readFully(rows);
        return new TaskOutput.Carried(tableId, schemaId, doubles, rows);
    }

    private static void writeState(Subtask.State state, DataOutputView out) throws IOException {
        out.writeUTF(state.job());
        out.writeUTF(state.names().tableId());
        out.writeInt(state.names().schemaId());
    }

    private static Subtask.State readState(DataInputView in) throws IOException {
        return new Subtask.State(in.readUTF(), new OpenNames(in.readUTF(), in.readInt()));
    }

    private static void writeCommit(Commit commit, DataOutputView out) throws IOException {
        out.writeUTF(commit.table());
        out.writeUTF(commit.name());
        out.writeUTF(commit.cursor().toString());
        out.writeInt(commit.outputs().size());
        for (TaskOutput output : commit.outputs()) {
            writeOutput(output, out);
        }
    }

    private static Commit readCommit(DataInputView in) throws IOException {
        String table = in.readUTF();
        String name = in.readUTF();
        Commit.Cursor cursor = Commit.Cursor.parse(in.readUTF());
        var outputs = new ArrayList<TaskOutput>();
        for (int left = in.readInt(); left > 0; left--) {
            outputs.add(readOutput(in));
        }
        return new Commit(table, name, cursor, outputs);
    }
}
