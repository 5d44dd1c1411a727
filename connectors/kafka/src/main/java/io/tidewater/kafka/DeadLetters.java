package io.tidewater.kafka;

import io.tidewater.api.error.TidewaterException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does with a bad record what the connector's {@code errors.*} settings say. */
final class DeadLetters {
    private static final Logger LOG = LoggerFactory.getLogger(DeadLetters.class);

    private final @Nullable ErrantRecordReporter reporter;
    private final boolean tolerated;
    private final Deque<Future<Void>> underWay = new ArrayDeque<>();

    /** Connect gives no reporter unless it has a topic or a log to report to. */
    DeadLetters(@Nullable ErrantRecordReporter reporter, boolean tolerated) {
        this.reporter = reporter;
        this.tolerated = tolerated;
    }

    boolean areTolerated() {
        return tolerated;
    }

    /** Throws unless the record may be left out. */
    void report(SinkRecord record, TidewaterException why) {
        var error = new DataException(cannotStore(record, why.getMessage()));
        if (reporter != null) {
            underWay.add(reporter.report(record, error));
        } else if (tolerated) {
            LOG.warn("Skipped, as errors.tolerance allows: {}", error.getMessage());
        }
        if (!tolerated) {
            throw error;
        }
    }

    static String cannotStore(SinkRecord record, @Nullable String why) {
        return "offset " + record.originalKafkaOffset() + " of " + record.originalTopic() + "-"
                + record.originalKafkaPartition() + " cannot be stored: " + why;
    }

    /** It comes before any cursor is sent, since a record that a cursor has passed is never looked at again. */
    void awaitWritten() {
        while (!underWay.isEmpty()) {
            Waits.await(underWay.element(), "the topic of dead letters");
            underWay.remove();
        }
    }
}
