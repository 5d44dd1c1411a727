package io.tidewater.bench.rig;

import java.util.HashSet;
import java.util.Set;

/** The nodes that are cut off from their peers, by advertised address. Thread-safe. */
final class Cuts {
    private final Set<String> cutOff = new HashSet<>();

    synchronized void cut(String node) {
        cutOff.add(node);
    }

    synchronized void heal(String node) {
        cutOff.remove(node);
        notifyAll();
    }

    synchronized void awaitPath(String from, String to) throws InterruptedException {
        while (!from.equals(to) && (cutOff.contains(from) || cutOff.contains(to))) {
            wait();
        }
    }
}
