package io.tidewater.kafka;

import io.tidewater.kafka.Ledger.Origin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * All that one run of a partition's records hands on to the next. Between tasks it travels as a committed offset's metadata.
 *
 * @param topicId is null if the topic did not exist
 * @param reached is how far the sink had come when it chose to go back, until it gets there again, or else {@link Cursor#NONE}
 */
record Bookmark(@Nullable Uuid topicId, Place place, Ledger ledger, Cursor reached) {
    private static final String SIGN = "tidewater:";

    static Bookmark startOf(@Nullable Uuid topicId) {
        return at(topicId, Origin.CHOSEN, 0);
    }

    /** Nothing is known of the tables, so each one's cursor decides what it needs. */
    static Bookmark at(@Nullable Uuid topicId, Origin origin, long offset) {
        return new Bookmark(topicId, Place.at(offset), new Ledger(origin, offset), Cursor.NONE);
    }

    /** Whether an operator has chosen the offset, or a mirror has brought it from a cluster where ids differ rightly. */
    static boolean isForeign(OffsetAndMetadata commit, String clusterId) {
        return !commit.metadata().startsWith(prefix(clusterId));
    }

    static Bookmark of(OffsetAndMetadata commit, String clusterId, Uuid topicId) {
        String[] words = commit.metadata().split(" ", -1);
        if (isForeign(commit, clusterId)) {
            return at(topicId, words[0].startsWith(SIGN) ? Origin.MIRROR : Origin.CHOSEN, commit.offset());
        }
        if (!words[0].equals(prefix(clusterId) + topicId)) {
            // Kafka forgets a deleted topic's offsets, but a commit on its way can reach the next topic of that name.
            return startOf(topicId);
        }
        // Release 0.3 wrote only the first word.
        return words.length == 1
                ? at(topicId, Origin.OLD_COMMIT, commit.offset())
                : new Bookmark(
                        topicId,
                        new Place(commit.offset(), Cursor.parse(words[1])),
                        Ledger.parse(words[2]),
                        Cursor.parse(words[3]));
    }

    /** Every record from this place on will be read again. */
    Bookmark goBackTo(Place earlier) {
        ledger.goBackTo(earlier.offset());
        Cursor here = place.passed();
        return new Bookmark(topicId, earlier, ledger, here.isAfter(reached) ? here : reached);
    }

    /** The partition will be read from its start, but only for records that the sink has not dealt with. */
    Bookmark searchFromStart() {
        return new Bookmark(topicId, new Place(0, place.passed()), ledger, reached);
    }

    /** Connect would replace an offset beyond its own by one without metadata. */
    OffsetAndMetadata toCommit(String clusterId, long consumed) {
        return new OffsetAndMetadata(
                Math.min(place.offset(), consumed),
                prefix(clusterId) + topicId + " " + place.last() + " " + ledger + " " + reached);
    }

    private static String prefix(String clusterId) {
        return SIGN + clusterId + ":";
    }
}
