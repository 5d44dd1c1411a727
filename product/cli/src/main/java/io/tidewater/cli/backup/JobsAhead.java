package io.tidewater.cli.backup;

import io.tidewater.core.format.backup.CursorAhead;
import java.util.ArrayList;
import java.util.List;

/** What an operator is told of the jobs whose positions a restore or a loss has undone. */
public final class JobsAhead {
    private JobsAhead() {}

    /** No lines if there are none. */
    public static List<String> describe(List<CursorAhead> cursors) {
        var lines = new ArrayList<String>();
        if (!cursors.isEmpty()) {
            lines.add("These jobs have read further than their input was restored, and will fail with bad_position:");
            cursors.stream().map(JobsAhead::describe).forEach(lines::add);
            lines.add("To set them going without doubling rows, see \"After a restore\" in docs/batch-jobs.md.");
        }
        return lines;
    }

    private static String describe(CursorAhead ahead) {
        String input = ahead.input() == null
                ? "no restored table"
                : ahead.input()
                        + (ahead.inputPosition() == null ? "" : ", which is restored up to " + ahead.inputPosition());
        return "  %s \"%s\" of %s is at %s of %s"
                .formatted(ahead.kind(), ahead.name(), ahead.table(), ahead.cursor(), input);
    }
}
