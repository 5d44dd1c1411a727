package io.tidewater.core.runtime;

import java.time.Duration;

/**
 * Running totals of the processor time that a node has had, and has been denied. Only differences mean anything.
 *
 * @param worked how long the machine's mean core has worked
 * @param withheld how long that core had work while the virtual machine's host ran something else
 * @param stopped how long the whole process was kept from running, as by a signal or by other programs
 */
public record ProcessorTime(Duration worked, Duration withheld, Duration stopped) {
    public static final ProcessorTime NONE = new ProcessorTime(Duration.ZERO, Duration.ZERO, Duration.ZERO);

    public ProcessorTime withStopped(Duration total) {
        return new ProcessorTime(worked, withheld, total);
    }
}
