package io.tidewater.protocol.routing;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Reply;
import io.tidewater.protocol.routing.Transport.Health;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The addresses that a router knows, how each has behaved lately, and which it may dial. */
final class Nodes {
    /** How many connections one load balancer is asked for, in search of a node that works. */
    private static final int NAMES_OF_A_DOOR = 3;

    private static final int TROUBLED = 6;

    private final List<String> seeds;
    private final @Nullable String zone;

    /** Pays for each dial that is made while another connection is open. A node, which needs every owner, has none. */
    private final @Nullable TokenBucket dials;

    /** The seeds at which a node of another name has answered: load balancers, or second names. */
    private final Set<String> doors = new LinkedHashSet<>();

    /** The dials that are neither answered nor late. */
    private final Set<String> dialling = new LinkedHashSet<>();

    /** The dials that are given back if they are turned away, which costs no handshake. One that the client drops is not. */
    private final Set<String> returnable = new HashSet<>();

    /** Owners that are being dialled in the background, for which no call waits. */
    private final Set<String> shortcuts = new HashSet<>();

    /** Connections that were made ahead of need. Each passes for a node that is not dialled yet, and a prompt reply for its hello. */
    private final Set<String> spares = new HashSet<>();

    /** Those that have said hello, silent or not. */
    private final Set<String> established = new HashSet<>();

    /** Those that were slow when last heard. */
    private final Set<String> slow = new HashSet<>();

    private final Set<String> connected = new LinkedHashSet<>();
    private final Set<String> silent = new LinkedHashSet<>();
    private final Map<String, Integer> failuresInARow = new HashMap<>();
    private final Set<String> refusing = new HashSet<>();
    private final Set<String> gone = new HashSet<>();
    private List<String> live = List.of();

    /** The live nodes of the client's own zone. */
    private List<String> near = List.of();

    private @Nullable String favourite;
    private boolean everAnswered;
    private boolean reachedANode;
    private int nodesMissed;

    /** Since all was last well, a node has been slow, or has been heard again after a silence. */
    private boolean lateness;

    private String lastFault = "";

    Nodes(List<String> seeds, @Nullable String zone, @Nullable TokenBucket dials) {
        if (seeds.isEmpty()) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "at least one node's URL is needed");
        }
        this.seeds = List.copyOf(seeds);
        this.zone = zone;
        this.dials = dials;
    }

    List<String> seeds() {
        return seeds;
    }

    void learn(Reply.Routes routes) {
        gone.addAll(live);
        live = routes.nodes();
        live.forEach(gone::remove);
        near = routes.nodesIn(zone);
    }

    List<String> near() {
        return near;
    }

    /** Whether the client's zone has a live node, and this is not one. */
    boolean isFar(String address) {
        return !near.isEmpty() && !near.contains(address);
    }

    /** Whether the client's zone has a live node, and none of its nodes serves as a prompt relay. */
    boolean isAway() {
        return !near.isEmpty() && (favourite == null || isFar(favourite) || risk(favourite) > 0);
    }

    /** Whether rows for this owner had better go through the relay, which compresses them on their way out of the zone. */
    boolean isBetterRelayed(String owner) {
        return isFar(owner) && !isAway();
    }

    /** Makes the node the relay if it is connected and prompt, and says whether it did. */
    boolean prefer(String address) {
        boolean fit = risk(address) == 0;
        favourite = fit ? address : favourite;
        return fit;
    }

    boolean isSpare(String address) {
        return spares.contains(address);
    }

    /** One of these at random, and of the client's zone if any is. */
    String nearestOf(List<String> some, RandomGenerator random) {
        List<String> own = some.stream().filter(near::contains).toList();
        List<String> best = own.isEmpty() ? some : own;
        return best.get(random.nextInt(best.size()));
    }

    /** Whether the node was once listed as live, and no longer is. */
    boolean isGone(@Nullable String address) {
        return gone.contains(address);
    }

    List<String> live() {
        return live;
    }

    boolean hasFewSeeds() {
        return 2 * seeds.size() <= live.size();
    }

    /** The name that was dialled has said hello, and the live nodes have just been learned from it. */
    void greetedBy(String name) {
        String address = Transport.addressOf(name);
        if (seeds.contains(address) && !live.contains(address) && !gone.contains(address)) {
            doors.add(address);
        } else {
            reachedANode = true;
        }
    }

    /** The best load balancer, as long as no node has been reached without one. */
    @Nullable
    String onlyWayIn() {
        return reachedANode
                ? null
                : doors.stream().min(Comparator.comparingInt(this::risk)).orElse(null);
    }

    /** Something is sent to the address, which dials it unless it is open. */
    void contacting(String address) {
        if (!isOpen(address)) {
            returnable.remove(address);
            if (dials != null && hasAnyOpen() && dials.take()) {
                returnable.add(address);
            }
            dialling.add(address);
        }
    }

    void beginShortcut(String owner) {
        shortcuts.add(owner);
    }

    boolean endShortcut(String owner) {
        return shortcuts.remove(owner);
    }

    /** Whether all is well, and one node's failure would leave no connection. */
    boolean wantsSpare() {
        if (hasSpare() || isBehindDoors() || !silent.isEmpty() || !slow.isEmpty()) {
            return false;
        }
        // A connection through a door is established under its node's name too.
        return established.stream()
                        .filter(name -> !doors.contains(Transport.addressOf(name)))
                        .count()
                == 1;
    }

    private boolean hasSpare() {
        return !gone.containsAll(spares);
    }

    List<String> unopened() {
        return live.stream().filter(node -> !isOpen(node)).toList();
    }

    void beginSpare(String address) {
        spares.add(address);
    }

    /** The transport soon closes a dial that no call waits for. One that is answered before then is kept as a spare. */
    void giveUpDials(Set<@Nullable String> needed) {
        for (String address : live) {
            if (dials != null
                    && isOpen(address)
                    && !established.contains(address)
                    && !shortcuts.contains(address)
                    && !needed.contains(address)) {
                dialling.remove(address);
                silent.remove(address);
                beginSpare(address);
            }
        }
    }

    /** A new connection was made for a reason, so it becomes the relay. */
    void changed(String address, Health health) {
        if (spares.contains(address) && (health == Health.UP || health == Health.SLOW)) {
            lateness |= silent.remove(address);
            return;
        }
        lateness |= health == Health.SLOW
                || (health == Health.UP && silent.contains(address) && established.contains(address));
        connected.remove(address);
        silent.remove(address);
        if (health != Health.SILENT) {
            slow.remove(address);
        }
        switch (health) {
            case UP, SLOW -> {
                connected.add(address);
                shortcuts.remove(address);
                everAnswered = true;
                if (health == Health.SLOW) {
                    slow.add(address);
                }
                if (established.add(address)) {
                    favourite = address;
                    nodesMissed = 0;
                }
            }
            case SILENT -> silent.add(address);
            case BROKEN, UNREACHED -> {
                established.remove(address);
                spares.remove(address);
            }
        }
        endDial(address);
        if (isOpen(address)) {
            returnable.remove(address);
        }
    }

    private void endDial(String address) {
        if (dialling.remove(address) && !established.contains(address) && live.contains(address)) {
            nodesMissed++;
        }
    }

    /**
     * Only a reply clears a node's failures, or one that greets and then drops each call would get no pause. Returns whether a
     * spare has come into use. One that is late would be no better than a relay that is slow.
     */
    boolean answered(String address, boolean promptly) {
        boolean wasSpare = (promptly || established.isEmpty()) && spares.remove(address);
        if (wasSpare) {
            changed(address, Health.UP);
        }
        everAnswered = true;
        dialling.remove(address);
        failuresInARow.remove(address);
        refusing.remove(address);
        return wasSpare;
    }

    /** Returns how many times in a row the node has now failed. */
    int failed(String address, TidewaterException fault) {
        endDial(address);
        if (returnable.remove(address) && dials != null) {
            dials.giveBack();
        }
        lastFault = String.valueOf(fault.getMessage());
        return failuresInARow.merge(address, 1, Integer::sum);
    }

    /** The node has refused a call that any node can answer, so it is passed over until it answers another. */
    void distrust(String address) {
        refusing.add(address);
    }

    boolean everAnswered() {
        return everAnswered;
    }

    String lastFault() {
        return lastFault;
    }

    boolean isConnected(String address) {
        return connected.contains(address);
    }

    boolean isEstablished(String address) {
        return established.contains(address);
    }

    /** Whether a call can be sent there without a dial. */
    boolean isOpen(String address) {
        return established.contains(address)
                || silent.contains(address)
                || dialling.contains(address)
                || shortcuts.contains(address);
    }

    boolean hasAnyOpen() {
        return !established.isEmpty() || !dialling.isEmpty() || !shortcuts.containsAll(silent);
    }

    /** Whether a first connection may as well go to this owner. */
    boolean isWorthTrying(String owner) {
        return !isTroubled(owner) && !isOpen(owner) && !isBehindDoors() && !hasSpare() && !isFar(owner);
    }

    /** The connections that cannot free a stuck call. Through a load balancer each has two names, so none is a new one. */
    Set<String> exhausted() {
        return isBehindDoors() ? established : slow;
    }

    boolean isAnySlow() {
        return !slow.isEmpty();
    }

    boolean isLate(String address) {
        return silent.contains(address) || slow.contains(address);
    }

    boolean hasConnection() {
        return !connected.isEmpty();
    }

    boolean isSilent(String address) {
        return silent.contains(address);
    }

    boolean isTroubled(String address) {
        return silent.contains(address) || (failuresInARow.containsKey(address) && !connected.contains(address));
    }

    /**
     * The likeliest node to answer without a new connection, or null if all are to be avoided. Equals are chosen at
     * random, so that a crowd of clients spreads over them. The choice is kept, or a client would connect to them all.
     */
    @Nullable
    String choose(Set<String> avoided, RandomGenerator random) {
        if (favourite != null && avoided.isEmpty() && risk(favourite) == 0) {
            lateness = lateness && dials != null && !dials.isFull();
            return favourite;
        }
        var candidates = new LinkedHashSet<>(connected);
        candidates.addAll(dialling);
        candidates.addAll(silent);
        // Rows would reach a spare at once, and it may be as late as the relay. So only the search for routes tries it.
        if (avoided.isEmpty() && !established.isEmpty() && hasSpare()) {
            candidates.removeAll(spares);
        } else if (mayDial()) {
            candidates.addAll(live);
            candidates.addAll(seeds);
            (live.isEmpty() && seeds.size() == 1 ? seeds : doors).forEach(door -> addNamesOf(door, candidates));
        }
        candidates.removeIf(address -> shortcuts.contains(address) && !seeds.contains(address));
        // A load balancer that is dialled again may lead to another node.
        candidates.removeIf(address ->
                avoided.contains(address) && (isOpen(address) || !isBehindDoors() || !doors.contains(address)));
        int least = candidates.stream().mapToInt(this::risk).min().orElse(0);
        List<String> best = new ArrayList<>(candidates);
        best.removeIf(address -> risk(address) > least);
        if (best.isEmpty()) {
            return null;
        }
        String chosen = best.contains(favourite) ? favourite : nearestOf(best, random);
        if (avoided.isEmpty() || !connected.contains(favourite)) {
            favourite = chosen;
        }
        return chosen;
    }

    /** Most dials are kept for a sudden silence. After lateness, a silence is probably only more of it. */
    private boolean mayDial() {
        boolean urgent = established.isEmpty() || (connected.isEmpty() && !lateness);
        return dials == null || !hasAnyOpen() || (urgent ? dials.hasAny() : dials.isFull());
    }

    private void addNamesOf(String door, Set<String> candidates) {
        for (int number = 1; number < NAMES_OF_A_DOOR && isOpen(Transport.nameOf(door, number)); number++) {
            candidates.add(Transport.nameOf(door, number + 1));
        }
    }

    private boolean isBehindDoors() {
        return !reachedANode && !doors.isEmpty();
    }

    /** Behind a load balancer, all the nodes' own addresses together get as many tries as it does. */
    private int risk(String address) {
        int failures = failuresInARow.getOrDefault(address, 0);
        if (silent.contains(address) || refusing.contains(address)) {
            return TROUBLED + failures;
        } else if (connected.contains(address)) {
            return slow.contains(address) ? 1 : 0;
        } else if (dialling.contains(address) && (failures == 0 || isBehindDoors())) {
            return 2;
        } else if (isBehindDoors()) {
            return doors.contains(Transport.addressOf(address))
                    ? TROUBLED - 2 + failures
                    : TROUBLED + failures + (seeds.contains(address) ? -1 : nodesMissed);
        }
        if (!live.contains(address)) {
            return failures > 0 ? TROUBLED + failures : 5;
        }
        return spares.contains(address) ? 3 : failures > 0 ? TROUBLED + failures : 4;
    }
}
