package io.tidewater.core.lease;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.wire.Call;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Lets a shard's standby run the passes of an owner that is late. Runs on the loop. */
public interface PassLender {
    /** The way to the standby, if this node is late and the standby is not. It answers once the pass's files are stored. */
    Optional<Function<Call.RunPass, CompletableFuture<List<DataFile>>>> helperOf(String shard);
}
