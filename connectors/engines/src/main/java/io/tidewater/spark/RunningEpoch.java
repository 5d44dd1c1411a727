package io.tidewater.spark;

import java.util.regex.Pattern;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The query whose {@code foreachBatch} a write is part of, and the epoch's number. Both are null outside a query. */
record RunningEpoch(@Nullable String query, @Nullable String number) {
    private static final Logger LOG = LoggerFactory.getLogger(RunningEpoch.class);

    /** A month or a day, as in 2027-01, 2027/01/05 or 20270105, and any time of day after it. */
    private static final Pattern DATE = Pattern.compile("(?<![0-9])20[0-9]{2}"
            + "(([-/_.])(0[1-9]|1[0-2])(\\2[0-3][0-9])?|(0[1-9]|1[0-2])[0-3][0-9])"
            + "([T ][0-9]{2}(:[0-9]{2}){1,2}(\\+[0-9]{2}:[0-9]{2})?|T[0-9]{2}([0-9]{2}){0,2})?");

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

    /** Null unless a number in the text, outside a date, ends in the epoch's. Any other text means the same rows in every query. */
    @Nullable
    String queryThatNumbers(String text) {
        String undated = DATE.matcher(text).replaceAll(" ");
        return number != null
                        && Pattern.compile(number + "(?![0-9])")
                                .matcher(undated)
                                .find()
                ? query
                : null;
    }
}
