package io.tidewater.simulator.world;

/**
 * One request on its way to the store.
 *
 * @param key for a list its prefix, and for a delete its first key
 * @param bytes empty unless it is a write
 */
public record StoreRequest(Host sender, Verb verb, String key, byte[] bytes, long sentAtNanos) {
    public enum Verb {
        PUT,
        PUT_IF_ABSENT,
        GET,
        LIST,
        DELETE
    }

    public boolean puts() {
        return verb == Verb.PUT || verb == Verb.PUT_IF_ABSENT;
    }

    @Override
    public String toString() {
        return verb + " " + key + " from " + sender;
    }
}
