package io.tidewater.spark;

import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The query whose {@code foreachBatch} a write is part of, and the epoch's number. Both are null outside a query. */
record RunningEpoch(@Nullable String query, @Nullable String number) {
    private static final Logger LOG = LoggerFactory.getLogger(RunningEpoch.class);

    /** A pool's threads lack the query's properties, or keep stale ones. But a batch's frame has a session that is the query's alone. */
    static RunningEpoch find() {
        SparkSession session = SparkSession.active();
        try {
            for (StreamExecution query :
                    session.sharedState().activeStreamingQueries().values()) {
                if (session.equals(query.sparkSessionForStream()) && query.lastExecution() != null) {
                    return new RunningEpoch(
                            query.id().toString(),
                            Long.toString(query.lastExecution().currentBatchId()));
                }
            }
        } catch (LinkageError anotherRelease) {
            LOG.warn("This release of Spark hides its queries, so the option once sees one only on its own thread");
        }
        SparkContext context = session.sparkContext();
        return new RunningEpoch(
                context.getLocalProperty("sql.streaming.queryId"), context.getLocalProperty("streaming.sql.batchId"));
    }

    /** Null unless the text may have been made of the epoch's number. Any other text means the same rows in every query. */
    @Nullable
    String queryThatNumbers(String text) {
        return number != null && text.contains(number) ? query : null;
    }
}
