package io.tidewater.core.shard;

import io.tidewater.api.frame.Frame;
import io.tidewater.core.record.LogRecord;
import org.jspecify.annotations.Nullable;

/**
 * An append on its way to a shard, whichever way it came to the node.
 *
 * @param checked its record, if its rows have been checked already
 */
public record Delivery(Binding binding, Frame.Append batch, LogRecord.@Nullable Append checked, Sender sender)
        implements Arrival {
    @Override
    public long position() {
        return binding.position();
    }
}
