package io.tidewater.core.arrival;

import io.tidewater.api.wire.Call;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.runtime.KnownTablet;
import io.tidewater.core.runtime.Sender;
import org.jspecify.annotations.Nullable;

/**
 * An append on its way to a shard.
 *
 * @param tablet present if the node served it when the append came
 * @param checked its record, if its rows have been checked already
 */
public record Delivery(
        Call.Append call,
        long position,
        @Nullable KnownTablet tablet,
        LogRecord.@Nullable Append checked,
        Sender sender)
        implements Arrival {
    /** What its rows take in memory, as far as that is known. */
    public int bytes() {
        return checked == null ? call.rows().length : checked.batch().length;
    }
}
