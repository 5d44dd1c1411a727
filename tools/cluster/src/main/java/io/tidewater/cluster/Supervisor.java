package io.tidewater.cluster;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Starts the members of a local cluster again when they die. */
public final class Supervisor {
    private static final Duration POLL = Duration.ofMillis(200);

    /** Keeps a member that cannot start from taking a core for its attempts. */
    private static final Duration BETWEEN_RESTARTS = Duration.ofSeconds(3);

    private final LocalCluster cluster;
    private final Consumer<String> news;
    private final Map<Member, Instant> nextRestart = new HashMap<>();
    private boolean stopped;

    public Supervisor(LocalCluster cluster, Consumer<String> news) {
        this.cluster = cluster;
        this.news = news;
    }

    /** Blocks until another thread calls {@link #stop}. */
    public void run() {
        while (restartTheDead()) {
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    /** Stops the cluster for good. */
    public synchronized void stop() {
        stopped = true;
        cluster.close();
    }

    private synchronized boolean restartTheDead() {
        if (stopped) {
            return false;
        }
        Instant now = Instant.now();
        for (Member member : cluster.members()) {
            if (!member.isAlive() && now.isAfter(nextRestart.getOrDefault(member, Instant.MIN))) {
                news.accept(member.name() + " has stopped; starting it again. Its log is " + member.log());
                nextRestart.put(member, now.plus(BETWEEN_RESTARTS));
                member.start();
            }
        }
        return true;
    }
}
