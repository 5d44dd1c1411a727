package io.tidewater.kafka;

import io.tidewater.api.table.TableName;
import org.apache.kafka.connect.errors.ConnectException;

/** A run's records do not carry on from what is stored. */
abstract sealed class BrokenRun extends ConnectException {
    private static final long serialVersionUID = 1;

    private BrokenRun(String message) {
        super(message);
    }

    /** A table may lack records from before the run. */
    static final class TableIsBehind extends BrokenRun {
        private static final long serialVersionUID = 1;

        final long cursor;

        /** Its cursor is known to have been higher, or has come through a restore or an accepted loss. */
        final boolean wentBack;

        /** Its cursor, if it may also lack records that a later leader has put before that, or else {@link Cursor#NONE}. */
        final Cursor beforeElection;

        TableIsBehind(TableName table, long cursor, boolean wentBack, Cursor beforeElection) {
            super(table + (wentBack ? " has lost its" : " may lack") + " records from offset " + cursor + " on"
                    + (beforeElection.hasEpoch() ? ", and perhaps earlier ones of a later leader" : ""));
            this.beforeElection = beforeElection;
            this.cursor = cursor;
            this.wentBack = wentBack;
        }
    }

    /** Offsets before the run may now hold other records. */
    static final class OffsetsReused extends BrokenRun {
        private static final long serialVersionUID = 1;

        OffsetsReused() {
            super("an unclean leader election may have given earlier offsets to new records");
        }
    }

    /** The consumer and the admin client know a topic by different ids, so either has heard from a broker that lags. */
    static final class AnotherTopic extends BrokenRun {
        private static final long serialVersionUID = 1;

        AnotherTopic() {
            super("the brokers in " + SinkSettings.BROKERS + " give another id for its topic than the consumer has");
        }
    }

    /** Kafka does not say whether a record was committed, and may no longer have it. */
    static final class Undecided extends BrokenRun {
        private static final long serialVersionUID = 1;

        Undecided(long offset) {
            super("offset " + offset + " is gone, or its transaction is still open");
        }
    }

    /** A record is beyond a table's cursor by its offset, and before it by its leader. */
    static final class EarlierLeader extends BrokenRun {
        private static final long serialVersionUID = 1;

        EarlierLeader(TableName table, long offset) {
            super("offset " + offset + " is from an earlier leader than the last record in " + table);
        }
    }
}
