package io.tidewater.spark;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.apache.spark.sql.execution.streaming.sources.ForeachBatchSink;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.jdk.javaapi.CollectionConverters;

/** A query whose {@code foreachBatch} a write may be part of, and the epoch's number. */
record RunningEpoch(String query, String number) {
    private static final Logger LOG = LoggerFactory.getLogger(RunningEpoch.class);

    private static final String MONTH = "(0[1-9]|1[0-2])";
    private static final String DAY = "(0[1-9]|[12][0-9]|3[01])";
    private static final String TIME =
            "([T ][0-9]{2}(:[0-9]{2}){1,2}(\\.([0-9]{3}){1,3})?([+-][0-9]{2}:[0-9]{2}|\\+[0-9]{4})?"
                    + "|T[0-9]{2}([0-9]{2}){0,2})";

    /** A month or a day, as in 2027-01, 2027/01/05, 20270105 or year=2027/month=01, and any time of day after it. */
    private static final Pattern DATE = Pattern.compile("(?<![0-9])20[0-9]{2}(([-/_.])" + MONTH + "(\\2" + DAY + ")?|"
            + MONTH + DAY + "|/month=" + MONTH + "(/day=" + DAY + "(/hour=[0-9]{2})?)?)" + TIME + "?");

    /**
     * @param own is the one that the frame or the thread tells of
     * @param possible include the write's own, if it has one
     */
    record Found(@Nullable RunningEpoch own, List<RunningEpoch> possible) {}

    /**
     * The writer may be any query that is in its function, since a pool's threads and Spark Connect's lack the query's properties, or
     * keep stale ones. One comes first if the rows are made of its batches and the text holds its epoch's number.
     */
    static Found find(String text) {
        SparkSession session = SparkSession.active();
        var busy = new ArrayList<RunningEpoch>();
        var linked = new ArrayList<RunningEpoch>();
        RunningEpoch ended = null;
        try {
            List<Object> origins = sessionsOfInput(session.sparkContext());
            for (StreamExecution query :
                    session.sharedState().activeStreamingQueries().values()) {
                var execution = query.lastExecution();
                if (execution == null || !(query.sink() instanceof ForeachBatchSink<?>)) {
                    continue;
                }
                var epoch = new RunningEpoch(query.id().toString(), Long.toString(execution.currentBatchId()));
                boolean ownsFrame = session.equals(query.sparkSessionForStream());
                // A query that waits for input has committed its last batch.
                if (query.commitLog().get(execution.currentBatchId()).isEmpty()) {
                    busy.add(epoch);
                    if ((ownsFrame || origins.contains(query.sparkSessionForStream())) && epoch.endsANumberIn(text)) {
                        linked.add(epoch);
                    }
                } else if (ownsFrame) {
                    ended = epoch;
                }
            }
        } catch (LinkageError anotherRelease) {
            LOG.warn("This release of Spark hides its queries, so the option once sees one only on its own thread");
        }
        SparkContext context = session.sparkContext();
        String query = context.getLocalProperty("sql.streaming.queryId");
        String number = context.getLocalProperty("streaming.sql.batchId");
        RunningEpoch own = query == null || number == null ? ended : new RunningEpoch(query, number);
        List<RunningEpoch> possible = linked.isEmpty() ? busy : linked;
        if (own != null && (possible.isEmpty() || possible.contains(own))) {
            return new Found(own, List.of(own));
        }
        return new Found(linked.size() == 1 ? linked.get(0) : null, possible);
    }

    /** A batch is a leaf of the write's plan, and holds a session that is its query's alone. */
    private static List<Object> sessionsOfInput(SparkContext context) {
        String id = context.getLocalProperty(SQLExecution.EXECUTION_ID_KEY());
        QueryExecution write = id == null ? null : SQLExecution.getQueryExecution(Long.parseLong(id));
        var sessions = new ArrayList<Object>();
        if (write != null) {
            for (LogicalPlan leaf : CollectionConverters.asJava(write.analyzed().collectLeaves())) {
                if (leaf instanceof LogicalRDD batch) {
                    sessions.add(batch.otherCopyArgs().head());
                }
            }
        }
        return sessions;
    }

    /** Whether a number in the text, outside a date, ends in the epoch's. */
    boolean endsANumberIn(String text) {
        return Pattern.compile(number + "(?![0-9])").matcher(undated(text)).find();
    }

    /** What the text would be in another epoch, for each place outside a date that has this one's digits. */
    List<String> renumber(String text, long other) {
        return Pattern.compile("(?=" + number + ")")
                .matcher(undated(text))
                .results()
                .map(place ->
                        text.substring(0, place.start()) + other + text.substring(place.start() + number.length()))
                .toList();
    }

    private static String undated(String text) {
        return DATE.matcher(text).replaceAll(date -> " ".repeat(date.group().length()));
    }
}
