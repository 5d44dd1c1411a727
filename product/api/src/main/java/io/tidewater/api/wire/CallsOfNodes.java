package io.tidewater.api.wire;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidewater.api.cluster.NodeStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls by which nodes meet, watch and help each other. Name them through {@link Call}. */
public interface CallsOfNodes {
    /** Asks a node for its part of a {@link Call.Usage}. */
    @JsonTypeName("measure_usage")
    record MeasureUsage(@Nullable List<String> namespaces) implements Call<Reply.UsageMeasure>, Call.BetweenNodes {}

    /** The sender has read the receiver's run from a heartbeat in its own store, and asks the receiver to do the same. */
    @JsonTypeName("introduce")
    record Introduce(String address, String run) implements Call<Reply.Recognition>, Call.BetweenNodes {}

    /** Two nodes exchange their statuses. */
    @JsonTypeName("ping")
    record Ping(NodeStatus sender) implements Call<Reply.Pong>, Call.BetweenNodes {}

    /** Asks a node to read a shard's log, since it is about to be handed the shard. It answers once it has. */
    @JsonTypeName("prepare_shard")
    record PrepareShard(String shard) implements Call<Reply.Done>, Call.BetweenNodes {}

    /** Tells a node that a claim on this shard names it. */
    @JsonTypeName("adopt_shard")
    record AdoptShard(String shard) implements Call<Reply.Pong>, Call.BetweenNodes {}

    /** Asks whether a node can write to and read the bucket with this number. */
    @JsonTypeName("probe_bucket")
    record ProbeBucket(int bucket) implements Call<Reply.Done>, Call.BetweenNodes {}

    /** Asks whether the store takes a request like this one from a node. The object with that key is never changed. */
    @JsonTypeName("try_request")
    record TryRequest(String key, long sizeBytes, boolean writes) implements Call<Reply.Done>, Call.BetweenNodes {}

    /** Carries a call between two nodes that cannot reach each other. */
    @JsonTypeName("relay")
    record Relay(String address, Call<?> call) implements Call<Reply>, Call.BetweenNodes {}
}
