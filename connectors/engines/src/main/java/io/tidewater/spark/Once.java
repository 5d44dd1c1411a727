package io.tidewater.spark;

import io.tidewater.engine.Target;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * A write's option {@code once}, and those that go with it. A text that the table has already does not show by itself that a write
 * is a repeat: a job may have late input, and a new query counts its batches from 0 again. So the table keeps evidence with the
 * text, and a later write is skipped only if it has the same evidence, or its caller has said that the text alone decides.
 *
 * @param batchId the micro-batch that the write is part of, if that is known. By itself it decides only where the text is noted
 * @param checkpointFolder the folder of that batch's query, if the caller has named it
 * @param runId the caller's name for this run of the query, if it has given one
 * @param skipsOtherRows whether the text alone decides
 */
record Once(
        String text,
        @Nullable String batchId,
        @Nullable String checkpointFolder,
        @Nullable String runId,
        boolean skipsOtherRows) {
    private static final String ONCE = "once";
    private static final String BATCH_ID = "batch-id";
    private static final String FOLDER = "checkpoint-folder";
    private static final String RUN_ID = "run-id";
    private static final String OTHER_ROWS = "other-rows";

    /** Spark sets it on the thread that runs a foreachBatch function. */
    private static final String BATCH_PROPERTY = "streaming.sql.batchId";

    static final List<String> OPTIONS = List.of(ONCE, BATCH_ID, FOLDER, RUN_ID, OTHER_ROWS);

    /** Gives null if the write has none of the options, and refuses any that do not go together. */
    static @Nullable Once of(Map<String, String> options) {
        if (OPTIONS.stream().noneMatch(options::containsKey)) {
            return null;
        }
        String text = options.get(ONCE);
        // A variable that is not set gives a blank text, which every write would share.
        if (text == null || text.isBlank()) {
            throw Target.refusal("the option once is " + (text == null ? "missing" : "empty")
                    + ". Give it a text that names this write");
        }
        String otherRows = options.getOrDefault(OTHER_ROWS, "fail");
        if (!otherRows.equals("fail") && !otherRows.equals("skip")) {
            throw Target.refusal("the option " + OTHER_ROWS + " is fail or skip");
        }
        String batchId = options.get(BATCH_ID);
        if (options.containsKey(RUN_ID) && !options.containsKey(FOLDER)) {
            throw Target.refusal("the option " + RUN_ID + " needs the option " + FOLDER + " too");
        } else if (batchId == null && options.containsKey(FOLDER)) {
            throw Target.refusal("the option " + FOLDER + " needs the option " + BATCH_ID + " too");
        } else if (batchId == null) {
            batchId = propertyOfThread(BATCH_PROPERTY);
        } else if (!OnceNote.of(text, batchId).isShared()) {
            throw Target.refusal("the option once must hold the number in " + BATCH_ID
                    + " apart from other digits, as in f\"clicks-{batch_id}\"");
        }
        return new Once(text, batchId, options.get(FOLDER), options.get(RUN_ID), otherRows.equals("skip"));
    }

    /** Where the table will note that it has this write. */
    OnceNote note() {
        return OnceNote.of(text, batchId);
    }

    /**
     * What the table keeps of a write, to compare a later one with.
     *
     * @param rows a digest of the rows, which is all that release 0.4 stored
     * @param input a digest of the batch's input, if the caller has named the batch
     * @param run tells one run of the query from the next, if that is known. It begins with who named it, and an equals sign
     */
    record Evidence(
            String rows,
            String columns,
            @Nullable String input,
            @Nullable String run) {
        List<String> words() {
            return Stream.of(rows + "/" + columns, input, run)
                    .filter(Objects::nonNull)
                    .toList();
        }

        boolean showsRepeatOf(List<String> stored) {
            return showsReplayOf(stored) || stored.contains(rows + "/" + columns) || stored.contains(rows);
        }

        /** Spark replays a batch only in a new run. In the same run, or an unknown one, other rows may be a second write under one text. */
        boolean showsReplayOf(List<String> stored) {
            return input != null
                    && run != null
                    && stored.contains(input)
                    && !stored.contains(run)
                    && stored.stream().anyMatch(this::isOfARun);
        }

        /** What the table keeps once this run has had its replay. A further write with the text is then in the same run. */
        List<String> afterReplayOf(List<String> stored) {
            return stored.stream()
                    .map(word -> run != null && isOfARun(word) ? run : word)
                    .toList();
        }

        /** Two names for a run can be compared only if both are Spark's, or both the caller's. */
        private boolean isOfARun(String word) {
            return run != null && word.startsWith(run.substring(0, run.indexOf('=') + 1));
        }
    }

    Evidence evidence(long rowsDigest, StructType frame, @Nullable String replace) {
        String rows = Long.toHexString(rowsDigest + Objects.hash(text, replace));
        String columns = Integer.toHexString(frame.catalogString().hashCode());
        if (checkpointFolder == null || batchId == null) {
            return new Evidence(rows, columns, null, null);
        }
        String input =
                EpochOrigin.read(checkpointFolder, Long.parseLong(batchId)).input();
        return new Evidence(rows, columns, input, runOfQuery(checkpointFolder, batchId));
    }

    private @Nullable String runOfQuery(String folder, String batch) {
        if (runId != null) {
            return "named=" + UUID.nameUUIDFromBytes(runId.getBytes(StandardCharsets.UTF_8));
        }
        // A query's thread has the run's id as its job group, unless the job has set a group of its own.
        String group = propertyOfThread("spark.jobGroup.id");
        if (batch.equals(propertyOfThread(BATCH_PROPERTY)) && group != null && group.matches("[0-9a-f-]{36}")) {
            return "run=" + group;
        }
        return EpochOrigin.runningIn(folder)
                .map(query -> "run=" + query.runId())
                .orElse(null);
    }

    private static @Nullable String propertyOfThread(String name) {
        return SparkSession.active().sparkContext().getLocalProperty(name);
    }

    /** The error for a write whose text the table has, when nothing shows that it is a repeat. */
    RuntimeException refusal(Target target, OnceNote earlier) {
        return Target.refusal(target + " already has the write \"" + text + "\", and these may be other rows. To store"
                + " them too, give each write its own text, or delete the transaction " + earlier.name()
                + ". To leave them out, set"
                + " the option " + OTHER_ROWS + " to skip. In foreachBatch, set " + FOLDER + " and " + BATCH_ID
                + " instead, so that only a replay of a batch is left out. Under Spark Connect, set " + RUN_ID
                + " too");
    }
}
