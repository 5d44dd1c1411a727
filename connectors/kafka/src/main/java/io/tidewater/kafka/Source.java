package io.tidewater.kafka;

import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;

/** One topic of one Kafka cluster. Offsets mean nothing in any other, even if it has the same name. */
record Source(String cluster, Uuid topicId) {
    private static final String SIGN = "tidewater:";

    /** The metadata of the sink's commits, by which it tells them from anyone else's. */
    String signature() {
        return SIGN + cluster + ":" + topicId;
    }

    /** Whether the sink made this commit on this cluster, perhaps for an earlier topic of the same name. */
    boolean isOwn(OffsetAndMetadata commit) {
        return commit.metadata().startsWith(SIGN + cluster + ":");
    }
}
