package io.tidewater.bench.rig;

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
    private volatile boolean absent;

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
        return diedByItself || !(absent || member.isAlive());
    }

    /** It is not started with the others, and no fault hits it until it has joined. */
    void stayAway() {
        absent = true;
        suffering.set(true);
    }

    void join() {
        member.start();
        absent = false;
        release();
    }

    /** Reserves the node for one fault, unless it is already under another. */
    boolean claim() {
        boolean claimed = suffering.compareAndSet(false, true);
        if (claimed && diedByItself()) {
            diedByItself = true;
        }
        return claimed;
    }

    void release() {
        suffering.set(false);
    }

    // Each of these brings a fault about, and gives what undoes it.

    Runnable kill() {
        return takeDown(member::kill);
    }

    Runnable wipe() {
        return takeDown(member::wipe);
    }

    Runnable stop() {
        return takeDown(() -> member.stop(STOP_GRACE).join());
    }

    Runnable pause() {
        member.pause();
        return member::resume;
    }

    Runnable cutPeers() {
        cuts.cut(member.address());
        return () -> cuts.heal(member.address());
    }

    Runnable cutBlob() {
        blob.cut(member.name());
        return () -> blob.heal(member.name());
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
