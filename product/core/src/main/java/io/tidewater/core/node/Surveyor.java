package io.tidewater.core.node;

import io.tidewater.api.cluster.Route;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.cluster.Directory;
import io.tidewater.core.cluster.Membership;
import io.tidewater.core.layout.ShardId;
import io.tidewater.core.layout.ShardMap;
import io.tidewater.core.shard.NodeResources;

/** Keeps the last {@link Survey}, and what follows from it: the routes, and this node's share of the workers. */
final class Surveyor {
    private final NodeResources node;
    private final ShardMap map;
    private final Membership membership;
    private final Directory directory;
    private final Vitals vitals;
    private Survey last;
    private boolean stale;

    Surveyor(NodeResources node, ShardMap map, Membership membership, Directory directory, Vitals vitals) {
        this.node = node;
        this.map = map;
        this.membership = membership;
        this.directory = directory;
        this.vitals = vitals;
        this.last = Survey.of(vitals.status(), membership, map, directory);
    }

    Survey last() {
        return last;
    }

    /** Something has changed, so no route is given without a new survey. */
    void outdate() {
        stale = true;
    }

    Survey fresh() {
        stale = false;
        last = Survey.of(vitals.status(), membership, map, directory);
        directory.update(last.live(), last.heirs());
        node.pool().share(last.live().indexOf(last.self()), last.live().size());
        return last;
    }

    Route routeOf(ShardId shard) {
        if (stale) {
            fresh();
        }
        return directory.routeOf(shard);
    }

    Reply.Status clusterStatus() {
        Survey survey = fresh();
        boolean settled = membership.isComplete()
                && directory.allServed()
                && survey.isSettled(node.settings().shardsPerNode());
        return new Reply.Status(
                survey.live(), survey.silent(), directory.routes().routes(), settled);
    }
}
