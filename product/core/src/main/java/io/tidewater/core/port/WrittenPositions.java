package io.tidewater.core.port;

import java.util.List;

/** What a node remembers, outside the store, of the logs that it has written. It may forget anything at any time. */
public interface WrittenPositions {
    WrittenPositions NONE = _ -> {};

    /**
     * The last object that the node counted in a shard's log.
     *
     * @param origin names the state that followed it, as in a ticket
     */
    record WrittenPosition(
            String shard, String key, long position, long writtenAtMillis, long incarnation, String origin) {}

    /** One of an earlier run, which is from {@code elsewhere} if that reached the store at other endpoints. */
    record Recalled(WrittenPosition written, boolean elsewhere) {}

    /** Replaces the shard's last one. It never waits or fails. */
    void keep(WrittenPosition written);

    /** Those that earlier runs of the node left. */
    default List<Recalled> recalled() {
        return List.of();
    }
}
