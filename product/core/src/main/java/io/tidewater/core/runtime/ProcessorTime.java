package io.tidewater.core.runtime;

import java.time.Duration;

/**
 * What the machine's mean core has done so far. Only differences mean anything.
 *
 * @param withheld for so long it had work, and its virtual machine's host ran something else
 */
public record ProcessorTime(Duration worked, Duration withheld) {
    public static final ProcessorTime NONE = new ProcessorTime(Duration.ZERO, Duration.ZERO);
}
