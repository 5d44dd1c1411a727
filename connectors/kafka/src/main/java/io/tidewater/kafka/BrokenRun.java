package io.tidewater.kafka;

import org.apache.kafka.connect.errors.ConnectException;

/** A run's records do not carry on from what is stored. If the topic is still the same, the sink applies the remedy. */
final class BrokenRun extends ConnectException {
    private static final long serialVersionUID = 1;

    enum Remedy {
        READ_AGAIN,
        SEARCH_FROM_START,
        PLACE_AGAIN,
        STOP
    }

    final Remedy remedy;

    BrokenRun(Remedy remedy, String why) {
        super(why);
        this.remedy = remedy;
    }

    /** Kafka does not say whether a record was committed, and may no longer have it. */
    static BrokenRun undecided(long offset) {
        return new BrokenRun(Remedy.READ_AGAIN, "offset " + offset + " is gone, or its transaction is still open");
    }
}
