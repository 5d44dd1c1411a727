package io.tidewater.formats.batch;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What is known of an input from outside it, in any format.
 *
 * @param epochUnit null if nobody has said, so that no number is a time
 * @param notes hears, perhaps many times, of what was left out or read in a way that its user may not expect
 */
public record Reading(Defaults defaults, @Nullable EpochUnit epochUnit, Consumer<String> notes) {
    public static final Reading PLAIN = new Reading(Defaults.NONE, null, _ -> {});
}
