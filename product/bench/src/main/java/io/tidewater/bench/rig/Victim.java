package io.tidewater.bench.rig;

import io.tidewater.bench.workload.Fault;
import io.tidewater.blob.BlobAdmin;
import io.tidewater.cluster.Member;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** One node of the bench's own cluster, and the ways to harm it. */
final class Victim {
    private static final Duration STOP_GRACE = Duration.ofSeconds(30);

    private final Member member;
    private final BlobAdmin blob;
    private final Cuts cuts;
    private final Optional<PeerProxy> proxy;
    private final AtomicBoolean suffering = new AtomicBoolean();
    private volatile boolean diedByItself;

    Victim(Member member, BlobAdmin blob, Cuts cuts, Optional<PeerProxy> proxy) {
        this.member = member;
        this.blob = blob;
        this.cuts = cuts;
        this.proxy = proxy;
    }

    Member member() {
        return member;
    }

    boolean isSuffering() {
        return suffering.get();
    }

    /** Whether it was ever found dead outside a fault. */
    boolean diedByItself() {
        return diedByItself || !member.isAlive();
    }

    /** Reserves the node for one {@link #suffer}, unless it is already under a fault. */
    boolean claim() {
        return suffering.compareAndSet(false, true);
    }

    /** Brings the fault about, runs {@code duration}, and undoes it. */
    void suffer(Fault.Kind kind, Runnable duration) {
        diedByItself = diedByItself();
        Runnable undo = switch (kind) {
            case KILL -> takeDown(member::kill);
            case WIPE -> takeDown(member::wipe);
            case RESTART -> takeDown(() -> member.stop(STOP_GRACE).join());
            case PAUSE -> {
                member.pause();
                yield member::resume;
            }
            case CUT_PEERS -> {
                cuts.cut(member.address());
                yield () -> cuts.heal(member.address());
            }
            case CUT_BLOB -> {
                blob.cut(member.name());
                yield () -> blob.heal(member.name());
            }
        };
        duration.run();
        undo.run();
        suffering.set(false);
    }

    private Runnable takeDown(Runnable stop) {
        stop.run();
        proxy.ifPresent(PeerProxy::close);
        return () -> {
            member.start();
            proxy.ifPresent(PeerProxy::listen);
        };
    }
}
