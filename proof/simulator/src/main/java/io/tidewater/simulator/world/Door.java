package io.tidewater.simulator.world;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * How a node with {@link Hardware} lets connections in, after the server's {@code Connections} and {@code HandshakeQueue}. Each
 * costs a handshake, and peers' go first. At the limit a client's displaces the one that has been idle longest, or else is closed itself.
 */
final class Door {
    private static final int MOST_OVER_LIMIT = 6;
    private static final Duration LONG_WAIT = Duration.ofSeconds(3);

    private final World world;
    private final int limit;
    private final Executor signers;
    private final Queue<Connection> unaccepted = new ArrayDeque<>();
    private final Deque<Handshake> handshakes = new ArrayDeque<>();
    private final Queue<Connection> ofPeers = new ArrayDeque<>();
    private final Set<Connection> accepted = new HashSet<>();
    private final SequencedSet<Connection> greeted = new LinkedHashSet<>();

    private record Handshake(Connection connection, long sinceNanos) {}

    Door(World world, Host node, Hardware hardware) {
        this.world = world;
        this.limit = hardware.connections();
        this.signers = node.pool(hardware.cores(), Priority.BELOW_APPENDS, () -> Duration.ZERO);
    }

    /** Runs a task once the handshakes that are waiting now have had their turns. */
    Executor behindHandshakes() {
        return signers;
    }

    void knock(Connection connection) {
        if (connection.isFromClient()) {
            unaccepted.add(connection);
            acceptWhatFits();
        } else {
            shakeHands(connection);
        }
    }

    /** The handshake is over. Gives whether the connection may stay. */
    boolean makeRoomFor(Connection newcomer) {
        if (!accepted.contains(newcomer)) {
            return true;
        }
        if (accepted.size() > limit) {
            world.coverage().count(Network.SHED);
            if (!shedAnIdleOne()) {
                left(newcomer);
                return false;
            }
        }
        greeted.add(newcomer);
        return true;
    }

    void left(Connection connection) {
        unaccepted.remove(connection);
        accepted.remove(connection);
        greeted.remove(connection);
        acceptWhatFits();
    }

    private boolean shedAnIdleOne() {
        for (int left = greeted.size(); left > 0; left--) {
            Connection oldest = greeted.removeFirst();
            if (oldest.hasBeenIdle()) {
                oldest.shed();
                left(oldest);
                return true;
            }
            greeted.add(oldest);
        }
        return false;
    }

    private void acceptWhatFits() {
        while (!unaccepted.isEmpty() && accepted.size() - limit < MOST_OVER_LIMIT) {
            Connection connection = unaccepted.remove();
            accepted.add(connection);
            shakeHands(connection);
        }
    }

    private void shakeHands(Connection connection) {
        if (connection.isFromClient()) {
            handshakes.add(new Handshake(connection, world.nowNanos()));
        } else {
            ofPeers.add(connection);
        }
        signers.execute(() -> {
            Connection next = ofPeers.isEmpty() ? nextClient() : ofPeers.remove();
            // Nothing is signed for a client that has gone.
            if (!next.isFromClient() || accepted.contains(next)) {
                world.spend(next.isFromClient() ? Cost.HANDSHAKE : Cost.PEER_HANDSHAKE, 1);
            }
            next.greet();
        });
    }

    private Connection nextClient() {
        boolean isLong = world.nowNanos() - handshakes.getFirst().sinceNanos > LONG_WAIT.toNanos();
        return (isLong ? handshakes.removeLast() : handshakes.removeFirst()).connection;
    }
}
