package io.tidewater.bench.check;

import io.tidewater.api.table.StreamState;
import io.tidewater.bench.check.Findings.Kind;
import io.tidewater.bench.check.Ledger.Moment;
import io.tidewater.bench.history.RowIds;
import io.tidewater.bench.history.Sighting;
import io.tidewater.bench.plan.Keys;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.plan.Stream;
import io.tidewater.bench.plan.Table;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Compares what a read found with what had been acknowledged before it. Thread-safe. */
final class Judge {
    private final Plan plan;
    private final Ledger ledger;
    private final Findings findings;

    /** A read, named by {@code what}, owes the rows acknowledged before {@code bound} and due from {@code sinceMicros}. */
    record Claim(String what, Table table, Moment bound, long sinceMicros) {}

    private record Shortfall(long rows, String description) {}

    Judge(Plan plan, Ledger ledger, Findings findings) {
        this.plan = plan;
        this.ledger = ledger;
        this.findings = findings;
    }

    /** A row that a read of the whole table lacks is lost. */
    void judgeRead(Claim claim, Sighting found) {
        judgeExtras(claim, found);
        shortfall(claim, found.ids()).ifPresent(missing -> findings.add(Kind.LOST, missing.rows, missing.description));
    }

    /** A writer that resumed from a restored stream would skip the rows that it lacks, and double those beyond it. */
    void judgeRestored(Claim claim, Sighting found, List<StreamState> restored) {
        judgeRead(claim, found);
        Map<String, StreamState> byName =
                restored.stream().collect(Collectors.toMap(StreamState::name, state -> state));
        Keys keys = plan.keysOf(claim.table);
        boolean keyed = keys != null;
        if (keys != null) {
            ToLongFunction<Stream> offsets = stream -> byName.containsKey(stream.name())
                    ? byName.get(stream.name()).nextOffset()
                    : 0;
            differences(claim, mapOf(claim, keys, found.ids(), offsets, offsets))
                    .ifPresent(other -> findings.add(Kind.WRONG, other.rows, other.description));
        }
        for (Stream stream : plan.streamsOf(claim.table)) {
            StreamState state = byName.get(stream.name());
            long offset = state == null ? 0 : state.nextOffset();
            String cursor = state == null ? null : state.cursor();
            long before = keyed ? offset : found.ids().countIn(stream.rowId(0), stream.rowId(offset));
            long beyond = found.ids().countIn(stream.rowId(offset), stream.rowId(stream.totalRows()));
            String mismatch = about(
                    claim,
                    "has %s at offset %d with the cursor %s, and %d of its rows before that and %d beyond"
                            .formatted(stream.name(), offset, cursor, before, beyond));
            findings.add(Kind.LOST, offset - before, mismatch);
            findings.add(Kind.DUPLICATED, beyond, mismatch);
            findings.add(
                    Kind.WRONG, Objects.equals(cursor, offset == 0 ? null : Long.toString(offset)) ? 0 : 1, mismatch);
        }
    }

    /** A row that the base table lacks after a checkpoint makes the checkpoint false. */
    void judgeBase(Claim claim, Sighting found) {
        judgeExtras(claim, found);
        shortfall(claim, found.ids()).ifPresent(missing -> findings.add(Kind.FALSE_CHECKPOINT, 1, missing.description));
    }

    private void judgeExtras(Claim claim, Sighting found) {
        RowIds ids = found.ids();
        long offered = plan.streamsOf(claim.table).stream()
                .mapToLong(stream -> ids.countIn(stream.rowId(0), stream.rowId(stream.totalRows())))
                .sum();
        int pastRows = claim.table.pastRows();
        long past = ids.countIn(-pastRows, 0);
        long missing = owesPast(claim, ids) && plan.keysOf(claim.table) == null ? pastRows - past : 0;
        findings.add(Kind.LOST, missing, about(claim, "lacks " + missing + " rows of its past"));
        long strangers = ids.count() - offered - past;
        findings.add(Kind.DUPLICATED, ids.repeats(), about(claim, "repeats " + ids.repeats() + " rows"));
        findings.add(Kind.WRONG, strangers, about(claim, "has " + strangers + " rows that nobody wrote to it"));
        findings.add(
                Kind.WRONG,
                found.wrongRows(),
                about(claim, "has wrong values in " + found.wrongRows() + " rows, such as " + found.firstWrong()));
    }

    /** A read of recent rows leaves the whole past out. */
    private static boolean owesPast(Claim claim, RowIds ids) {
        return ids.countIn(-claim.table.pastRows(), 0) > 0 || claim.bound.equals(Moment.END);
    }

    /** After the table's past, and then between so many and so many rows of each stream. */
    private KeyedMap mapOf(
            Claim claim, Keys keys, RowIds ids, ToLongFunction<Stream> least, ToLongFunction<Stream> most) {
        var map = new KeyedMap(keys, ids);
        map.applyPast(owesPast(claim, ids) ? claim.table.pastRows() : 0);
        for (Stream stream : plan.streamsOf(claim.table)) {
            map.applyPrefix(
                    stream,
                    stream.rowsDueBefore(claim.sinceMicros),
                    least.applyAsLong(stream),
                    most.applyAsLong(stream));
        }
        return map;
    }

    private static Optional<Shortfall> differences(Claim claim, KeyedMap map) {
        String other = "has the wrong row for " + map.differences() + " keys, such as " + map.firstDifference();
        return map.differences() == 0
                ? Optional.empty()
                : Optional.of(new Shortfall(map.differences(), about(claim, other)));
    }

    private Optional<Shortfall> shortfall(Claim claim, RowIds ids) {
        Keys keys = plan.keysOf(claim.table);
        if (keys != null) {
            KeyedMap map = mapOf(
                    claim, keys, ids, stream -> ledger.acknowledgedBefore(stream, claim.bound), Stream::totalRows);
            findings.add(
                    Kind.DUPLICATED, map.doubled(), about(claim, "has a second row for " + map.doubled() + " keys"));
            return differences(claim, map);
        }
        long missing = 0;
        long first = 0;
        for (Stream stream : plan.streamsOf(claim.table)) {
            long from = stream.rowId(stream.rowsDueBefore(claim.sinceMicros));
            long to = stream.rowId(ledger.acknowledgedBefore(stream, claim.bound));
            if (missing == 0) {
                first = ids.firstMissingIn(from, to).orElse(0);
            }
            missing += Math.max(0, to - from) - ids.countIn(from, to);
        }
        if (missing == 0) {
            return Optional.empty();
        }
        String lack = "lacks %d acknowledged rows, from row %d of stream %d"
                .formatted(missing, Stream.rowOf(first), Stream.numberOf(first));
        return Optional.of(new Shortfall(missing, about(claim, lack)));
    }

    private static String about(Claim claim, String problem) {
        return claim.table.name() + ": " + claim.what + " " + problem;
    }
}
