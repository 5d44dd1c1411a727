package io.tidewater.lake.keys;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;

/** The files that a round has rewritten and made, for {@link PrimaryKeys#carryOver} in the round's turn. Immutable. */
public final class Moves {

    /** Of a table without a key, or of a round that has rewritten no file. */
    public static final Moves NONE = new Moves(List.of(), List.of(), 0);

    /** @param superseded its rows that were so when the round read it */
    record Input(DataFile file, BitSet superseded) {}

    record Output(KeyedFile file, BitSet markers) {}

    final List<Input> inputs;
    final List<Output> outputs;

    /** The newest stamp of an expired marker that was left behind, or 0. */
    final long forgottenThrough;

    Moves(List<Input> inputs, List<Output> outputs, long forgottenThrough) {
        this.inputs = inputs;
        this.outputs = outputs;
        this.forgottenThrough = forgottenThrough;
    }

    public Moves plus(Moves more) {
        return new Moves(
                Stream.concat(inputs.stream(), more.inputs.stream()).toList(),
                Stream.concat(outputs.stream(), more.outputs.stream()).toList(),
                Math.max(forgottenThrough, more.forgottenThrough));
    }
}
