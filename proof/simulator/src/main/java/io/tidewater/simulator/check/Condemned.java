package io.tidewater.simulator.check;

import static io.tidewater.simulator.check.Batch.NEVER;

import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/** The deletes and retentions that clients have asked for, and so which rows may be gone, and which must be. */
public final class Condemned {
    /** A delete whose cut has been made. */
    public final class Delete {
        private final LongPredicate matches;
        private final long askedAt;
        private final long cutAt = world.steps();
        private long finishedAt = NEVER;

        private Delete(LongPredicate matches, long askedAt) {
            this.matches = matches;
            this.askedAt = askedAt;
        }

        public void finished() {
            finishedAt = Math.min(finishedAt, world.steps());
        }
    }

    /** A retention that has been asked for. */
    public final class Rule {
        private final String subject;
        private final long keepMillis;
        private long setAt = NEVER;
        private long replacedAtMillis = Long.MAX_VALUE;

        private Rule(String subject, long keepMillis) {
            this.subject = subject;
            this.keepMillis = keepMillis;
        }

        /** It has taken effect, and so has ended those that had done so before it was asked for. */
        public void set(long askedAt) {
            setAt = world.steps();
            rules.stream()
                    .filter(other -> other.subject.equals(subject) && other.setAt < askedAt)
                    .forEach(other -> other.replacedAtMillis = Math.min(other.replacedAtMillis, trueMillis()));
        }
    }

    private final World world;
    private final Supplier<Duration> worstClockError;
    private final Map<String, List<Delete>> deletes = new HashMap<>();
    private final List<Rule> rules = new ArrayList<>();
    private final BitSet gone = new BitSet();

    Condemned(World world, Supplier<Duration> worstClockError) {
        this.world = world;
        this.worstClockError = worstClockError;
    }

    /** The delete was asked for at that step, and its client has just been given its cut. */
    public Delete begun(String tableId, long askedAt, LongPredicate matches) {
        var delete = new Delete(matches, askedAt);
        deletes.computeIfAbsent(tableId, _ -> new ArrayList<>()).add(delete);
        return delete;
    }

    /** The subject is a table's name or a namespace. */
    public Rule asked(String subject, long keepMillis) {
        var rule = new Rule(subject, keepMillis);
        rules.add(rule);
        return rule;
    }

    boolean isAnyGone() {
        return !gone.isEmpty();
    }

    /** Whether the store has let go of this row. */
    boolean isGone(long id) {
        return id >= 0 && gone.get((int) id);
    }

    /** A row that was stored no longer is. It counts as gone only if something allows that. */
    void went(Batch batch, long id) {
        List<Delete> matching = deletesOf(batch).stream()
                .filter(delete -> delete.matches.test(id))
                .toList();
        boolean excused = matching.stream().anyMatch(delete -> batch.sentAt <= delete.cutAt)
                || rules.stream().anyMatch(rule -> hasExpired(batch, id, rule));
        if (excused) {
            world.coverage().count(matching.isEmpty() ? "a row expired" : "a row was deleted");
            gone.set((int) id);
        } else if (!matching.isEmpty()) {
            world.fail(
                    Promise.OnlyNamedRowsGo.broken("row " + id + " of " + batch + " was sent after the delete began"));
        } else if (!rules.isEmpty()) {
            world.fail(Promise.OnlyNamedRowsGo.broken("row " + id + " of " + batch + " is gone, and had not expired"));
        }
    }

    /** A read that began at this step holds the row. */
    void checkHeld(Batch batch, long id, long began, String holder) {
        for (Delete delete : deletesOf(batch)) {
            if (delete.matches.test(id) && delete.finishedAt < began) {
                if (batch.acknowledgedAt < delete.askedAt) {
                    world.fail(Promise.DeletedRowsStayDeleted.broken(holder + " holds row " + id + " of " + batch));
                }
                world.coverage().count("a delete spared a later row");
            }
        }
    }

    private boolean hasExpired(Batch batch, long id, Rule rule) {
        Long time = Rows.millisOf(id);
        String table = batch.session.table;
        return time != null
                && (table.equals(rule.subject) || table.startsWith(rule.subject + "."))
                && Math.min(trueMillis(), rule.replacedAtMillis)
                                + worstClockError.get().toMillis()
                                - time
                        > rule.keepMillis;
    }

    private List<Delete> deletesOf(Batch batch) {
        return deletes.getOrDefault(batch.session.tableId, List.of());
    }

    private long trueMillis() {
        return Host.FIRST_WALL_MILLIS + world.nowNanos() / 1_000_000;
    }
}
