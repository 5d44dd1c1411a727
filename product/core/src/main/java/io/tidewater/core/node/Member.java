package io.tidewater.core.node;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.routing.Transport;
import io.tidewater.core.cluster.Directory;
import io.tidewater.core.cluster.Membership;
import io.tidewater.core.cluster.Timing;
import io.tidewater.core.layout.ShardId;
import io.tidewater.core.layout.ShardMap;
import io.tidewater.core.record.LogRecord;
import io.tidewater.core.shard.NodeResources;
import java.util.concurrent.CompletableFuture;

/** The parts that make a node a member of a cluster, wired together. Runs on the loop. */
final class Member implements Claims.Listener {
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private final ShardMap map;
    private final Directory directory;
    private final Claims claims;
    private final Succession succession;
    private final Vitals vitals;
    private final Surveyor surveyor;
    private final Reception reception;
    private final Steward steward;

    Member(LogRecord.Claim mine, NodeResources node, ShardMap map, Membership membership, Transport peers) {
        Scheduler loop = node.env().loop();
        var timing = new Timing(node.settings().failureTimeout());
        this.map = map;
        this.directory = new Directory(map, loop, timing);
        this.claims = new Claims(mine, node, map, membership, peers, this);
        this.succession = new Succession(loop, timing.failureTimeout(), map, membership, directory, claims);
        this.vitals = new Vitals(mine, node, timing, membership, claims, succession);
        this.surveyor = new Surveyor(node, map, membership, directory, vitals);
        this.reception = new Reception(mine.address(), loop, timing, map, claims, surveyor::routeOf);
        var balancer = new Balancer(loop, timing, node.settings().shardsPerNode(), membership, directory, claims);
        this.steward = new Steward(loop, timing, membership, vitals, surveyor, succession, balancer, drained);
    }

    void start(int restarts) {
        vitals.standing().restarted(restarts);
        succession.start();
        steward.tick(survey -> claims.standby().tick(survey.heirs(), directory, claims.served()));
    }

    /** Completes once every shard is handed over, or no node is left to take one. */
    CompletableFuture<Void> drain() {
        vitals.beginDraining();
        steward.announceSoon();
        return drained;
    }

    Directory directory() {
        return directory;
    }

    Reception reception() {
        return reception;
    }

    CompletableFuture<Void> recovered() {
        return succession.recovered();
    }

    NodeStatus status() {
        return vitals.status();
    }

    Reply.Status clusterStatus() {
        return surveyor.clusterStatus();
    }

    void adopt(String shard) {
        if (!drained.isDone()) {
            map.learn(shard);
            claims.take(ShardId.parse(shard, map.roots()));
        }
    }

    void peersChanged() {
        steward.peersChanged();
    }

    @Override
    public void changed(ShardId shard) {
        steward.announceSoon();
        reception.release(shard);
    }

    @Override
    public void lost() {
        vitals.standing().lostClaim();
    }

    @Override
    public long lastLoadOf(ShardId shard) {
        return directory.lastLoadOf(shard);
    }
}
