package io.tidewater.api.wire;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidewater.api.cluster.Route;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls by which clients and operators find, watch and split shards. Name them through {@link Call}. */
public interface CallsOnTheCluster {
    /**
     * Asks any node for the routes. With {@code doubted} routes it waits up to {@code waitMillis} for one of them to be
     * replaced by a route with an address.
     */
    @JsonTypeName("routes")
    record GetRoutes(List<Route> doubted, long waitMillis) implements Call<Reply.Routes> {}

    /** Asks any node what it knows of the cluster. */
    @JsonTypeName("status")
    record GetStatus() implements Call<Reply.Status> {}

    /**
     * Asks any node which of the cluster's tables and namespaces stand out.
     *
     * @param namespaces absent for all that the caller may read
     */
    @JsonTypeName("top")
    record Top(@Nullable List<String> namespaces, int limit) implements Call<Reply.Top> {
        public static final int DEFAULT_LIMIT = 10;
        public static final int MAX_LIMIT = 100;
    }

    /**
     * Asks any node what each namespace holds, and what it has used.
     *
     * @param namespaces absent for all that the caller may read
     * @param days how many days in UTC to add up, of which today is the last
     */
    @JsonTypeName("usage")
    record Usage(@Nullable List<String> namespaces, int days) implements Call<Reply.Usage> {
        public static final int MAX_DAYS = 400;
    }

    /** Splits the shard that holds {@code position}, unless {@code shard}, its name, shows that to be done already. */
    @JsonTypeName("split_shard")
    record SplitShard(long position, String shard) implements Call.Routed<Reply.Done> {}
}
