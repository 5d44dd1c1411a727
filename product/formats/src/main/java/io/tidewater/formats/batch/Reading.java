package io.tidewater.formats.batch;

import io.tidewater.api.rows.Rounding;
import io.tidewater.api.table.TableDefinition;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What is known of an input from outside it, in any format. A null means that the user has not said.
 *
 * @param epochUnit what a number counts where it stands for a time
 * @param binary how text spells bytes
 * @param index what becomes of an index that pandas saved in JSON without its name
 * @param notes hears, perhaps many times, of what was left out or read in a way that its user may not expect
 */
public record Reading(
        Defaults defaults,
        @Nullable EpochUnit epochUnit,
        @Nullable BinarySpelling binary,
        FrameIndex index,
        Rounding rounding,
        Consumer<String> notes) {
    public static final Reading PLAIN =
            new Reading(Defaults.NONE, null, null, new FrameIndex.Unsaid(false), Rounding.USUAL, _ -> {});

    public enum BinarySpelling {
        BASE64,
        HEX
    }

    /** The same under the rules of a table that may gain columns. */
    public Reading into(TableDefinition table) {
        return new Reading(
                defaults,
                epochUnit,
                binary,
                index instanceof FrameIndex.Unsaid
                        ? new FrameIndex.Unsaid(table.rules().gainsColumns())
                        : index,
                table.rounding().cuttingNanoseconds(rounding.cutsNanoseconds()),
                notes);
    }

    public Reading withDefaults(Defaults others) {
        return new Reading(others, epochUnit, binary, index, rounding, notes);
    }

    public Reading withEpochUnit(@Nullable EpochUnit unit) {
        return new Reading(defaults, unit, binary, index, rounding, notes);
    }

    public Reading withRounding(Rounding other) {
        return new Reading(defaults, epochUnit, binary, index, other, notes);
    }

    public Reading withNotes(Consumer<String> listener) {
        return new Reading(defaults, epochUnit, binary, index, rounding, listener);
    }
}
