package io.tidewater.bench.check;

import io.tidewater.bench.check.Findings.Kind;
import io.tidewater.bench.history.History;
import io.tidewater.bench.history.Output;
import io.tidewater.bench.history.RowIds;
import io.tidewater.bench.history.Sighting;
import io.tidewater.bench.plan.Table;
import io.tidewater.bench.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds the batch jobs of one table to what their positions imply.
 *
 * @param rowsAt the input's rows at a position, as Iceberg's own reader finds them; nothing if no receipt has that position
 */
record OutputJudge(Table input, Workload.Commit commit, Function<String, Optional<RowIds>> rowsAt, Findings findings) {
    void judge(List<History.Commit> acknowledged, Output output) {
        var cursors = new HashMap<Long, Optional<String>>(Map.of(0L, Optional.empty()));
        BiConsumer<Long, Optional<String>> agree = (number, cursor) -> {
            Optional<String> known = cursors.computeIfAbsent(number, _ -> cursor);
            report(Kind.WRONG, known.equals(cursor) ? 0 : 1, "commit %d was seen with two cursors".formatted(number));
        };
        for (History.Commit each : acknowledged) {
            agree.accept(each.number() - 1, Optional.ofNullable(each.since()));
            agree.accept(each.number(), Optional.of(each.position()));
            report(
                    Kind.LOST,
                    each.number() > output.commits() ? 1 : 0,
                    "commit " + each.number() + " was acknowledged, and is gone");
            RowIds old = rowsUpTo(each.since());
            compare(
                    "the read for commit " + each.number(),
                    each.read(),
                    rowsUpTo(each.position()).where(id -> old.countIn(id, id + 1) == 0));
        }
        agree.accept(output.commits(), Optional.ofNullable(output.cursor()));
        compare("the output", output.rows(), rowsUpTo(output.cursor()).where(commit::keeps));
    }

    private RowIds rowsUpTo(@Nullable String position) {
        Optional<RowIds> rows = Optional.ofNullable(position).flatMap(rowsAt);
        report(Kind.WRONG, position != null && rows.isEmpty() ? 1 : 0, "no receipt has the position " + position);
        return rows.orElseGet(new RowIds.Builder()::build);
    }

    private void compare(String what, Sighting found, RowIds expected) {
        long shared = found.ids().countIn(expected);
        long missing = expected.count() - shared;
        long extra = found.ids().count() - shared;
        report(Kind.LOST, missing, what + " lacks " + missing + " rows");
        report(Kind.WRONG, extra, what + " has " + extra + " rows that its positions do not cover");
        report(
                Kind.DUPLICATED,
                found.ids().repeats(),
                what + " repeats " + found.ids().repeats() + " rows");
        report(Kind.WRONG, found.wrongRows(), what + " has wrong values, such as " + found.firstWrong());
    }

    private void report(Kind kind, long count, String problem) {
        findings.add(kind, count, input.name() + ": " + problem);
    }
}
