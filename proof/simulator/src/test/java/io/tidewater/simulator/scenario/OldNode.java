package io.tidewater.simulator.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.store.Bucket;
import java.util.List;
import java.util.Map;

/** Stands for a node of format 1, 2 or 3 by what it leaves in the store. */
final class OldNode {
    static final String ADDRESS = "old-node";

    /** Where formats 1 and 2 keep its heartbeat. */
    static final String EARLY_HEARTBEAT = Keys.NODES + "b2xkLW5vZGU";

    private final Story story;
    private final int format;
    private final Bucket store;
    private final ObjectNode heartbeat;
    private long beats;

    /** Kills the story's nodes, and makes the store look as if this node had written it, and died as the owner of {@link Story#ORDERS}. */
    OldNode(Story story, int format) {
        this(story, format, story.owner());
    }

    /** The same, with the shards of that machine. */
    OldNode(Story story, int format, Machine like) {
        this.story = story;
        this.format = format;
        this.store = story.cluster.store().direct();
        String own = Keys.heartbeat(like.address());
        story.cluster.machines().forEach(Machine::kill);
        story.pass(1);
        Map<String, byte[]> objects = Map.copyOf(story.cluster.store().objects());
        heartbeat = Envelope.HEARTBEAT.read(own, objects.get(own), ObjectNode.class);
        heartbeat
                .withObject("status")
                .put("address", ADDRESS)
                .put("run", "old")
                .put("format", format == 1 ? 0 : format);
        objects.keySet().stream().sorted().forEach(key -> {
            if (Keys.isHeartbeat(key)) {
                store.delete(List.of(key));
            } else if (key.contains("/log/")) {
                store.put(key, LogObject.decode(key, objects.get(key)).encode(format));
            } else if (key.endsWith(Keys.CLUSTER)) {
                ClusterFile cluster = ClusterFile.read(objects.get(key));
                var old = new ClusterFile(cluster.roots(), format == 1 ? 0 : format, cluster.childrenApart());
                store.put(key, Envelope.CLUSTER.write(old, format));
            }
        });
        beat();
    }

    void beatFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            beat();
            story.pass(1);
        }
    }

    private void beat() {
        heartbeat.withObject("status").put("beat", ++beats);
        store.put(
                format < Levels.FIRST ? EARLY_HEARTBEAT : Keys.heartbeat(ADDRESS),
                Envelope.HEARTBEAT.write(heartbeat, format));
    }
}
