package io.tidewater.spark;

import io.tidewater.engine.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 * @param skipsOtherRows whether the text alone decides
 */
record Once(String text, @Nullable String batchId, @Nullable String checkpointFolder, boolean skipsOtherRows) {
    private static final String ONCE = "once";
    private static final String BATCH_ID = "batch-id";
    private static final String FOLDER = "checkpoint-folder";
    private static final String OTHER_ROWS = "other-rows";

    static final List<String> OPTIONS = List.of(ONCE, BATCH_ID, FOLDER, OTHER_ROWS);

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
        if (batchId == null && options.containsKey(FOLDER)) {
            throw Target.refusal("the option " + FOLDER + " needs the option " + BATCH_ID + " too");
        } else if (batchId == null) {
            // Spark sets this on the thread that runs a foreachBatch function.
            batchId = SparkSession.active().sparkContext().getLocalProperty("streaming.sql.batchId");
        } else if (!OnceNote.of(text, batchId).isShared()) {
            throw Target.refusal("the option once must hold the number in " + BATCH_ID
                    + " apart from other digits, as in f\"clicks-{batch_id}\"");
        }
        return new Once(text, batchId, options.get(FOLDER), otherRows.equals("skip"));
    }

    /** Where the table will note that it has this write. */
    OnceNote note() {
        return OnceNote.of(text, batchId);
    }

    /**
     * Words that each show a later write to be a repeat of this one: a digest of the rows and their columns, and one of the
     * batch's input if the caller has named the batch.
     */
    List<String> evidence(long rowsDigest, StructType columns, @Nullable String replace) {
        var words = new ArrayList<String>();
        words.add(digestOf(rowsDigest, replace) + "/"
                + Integer.toHexString(columns.catalogString().hashCode()));
        if (checkpointFolder != null && batchId != null) {
            words.add(
                    EpochOrigin.read(checkpointFolder, Long.parseLong(batchId)).input());
        }
        return words;
    }

    /** The digest without the columns, which is all the evidence that release 0.4 stored. */
    String digestOf(long rowsDigest, @Nullable String replace) {
        return Long.toHexString(rowsDigest + Objects.hash(text, replace));
    }

    /** The error for a write whose text the table has, when nothing shows that it is a repeat. */
    RuntimeException refusal(Target target, OnceNote earlier) {
        return Target.refusal(target + " already has the write \"" + text + "\", and these may be other rows. To store"
                + " them too, change the text, or delete the transaction " + earlier.name() + ". To leave them out, set"
                + " the option " + OTHER_ROWS + " to skip. In foreachBatch, set " + FOLDER + " and " + BATCH_ID
                + " instead, so that only a replay of a batch is left out");
    }
}
