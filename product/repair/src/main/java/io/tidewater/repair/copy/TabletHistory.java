package io.tidewater.repair.copy;

import io.tidewater.api.job.JobName;
import io.tidewater.api.table.Position;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.core.shard.state.Home;
import io.tidewater.core.shard.state.Tablet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The states through which some tablets pass while their logs are read, so that a table can be taken just as far as a job's cursor
 * needs. It keeps a home's state at each new version or step of a job, and any other tablet's at each seal or change of definition. Thread-safe.
 */
final class TabletHistory {
    /** By table name and tablet index, oldest first. */
    private final Map<TabletRef, List<Cohort.Seen>> states = new HashMap<>();

    /** Keeps the tablet's state if it differs in that way from the last one kept, and returns whether it did. */
    synchronized boolean offer(Tablet tablet, Supplier<Cohort.Seen> state) {
        List<Cohort.Seen> known =
                states.computeIfAbsent(Cohort.placeOf(tablet.ref().table(), tablet.index()), _ -> new ArrayList<>());
        boolean isNew = known.isEmpty() || hasChanged(tablet, known.getLast());
        return isNew && known.add(state.get());
    }

    private static boolean hasChanged(Tablet tablet, Cohort.Seen last) {
        Home home = last.home();
        return !tablet.definition().equals(last.definition())
                || (home == null
                        ? tablet.generations().sealedThrough() != last.image().sealedThrough()
                        : !tablet.home().base().equals(home.base()) || hasOtherJobs(tablet, last));
    }

    private static boolean hasOtherJobs(Tablet home, Cohort.Seen last) {
        List<SavedTransaction> jobs = home.transactions().ofJobs();
        return !jobs.isEmpty()
                && !jobs.equals(last.image().transactions().stream()
                        .filter(entry -> entry.name().startsWith(JobName.PREFIX))
                        .toList());
    }

    /** The home's first state after {@code from} that has what a job needs of it. */
    Optional<Cohort.Seen> firstMeeting(Cohort.Seen from, JobCommits.Need need) {
        return first(
                from.definition(),
                0,
                from,
                seen -> !Objects.requireNonNull(seen.home()).dropped()
                        && need.isMetBy(seen.image().transactions()));
    }

    /** The home's first state after {@code from} whose base table has come as far as this position. */
    Optional<Cohort.Seen> firstReaching(Cohort.Seen from, Position position) {
        return first(from.definition(), 0, from, seen -> {
            Home home = Objects.requireNonNull(seen.home());
            return !home.dropped() && Cursors.reaches(seen.definition(), home.base(), position);
        });
    }

    /** Another tablet's first state, from {@code from} on, whose offsets count every row that this home has of it. */
    Optional<Cohort.Seen> firstBeside(Cohort.Seen home, int index, Cohort.@Nullable Seen from) {
        long published = Objects.requireNonNull(home.home()).published().get(index);
        boolean isShut = home.definition().rules().restoring() != null;
        return first(
                home.definition(),
                index,
                from,
                seen -> seen.image().sealedThrough() >= published
                        && (isShut || seen.definition().rules().restoring() == null));
    }

    private synchronized Optional<Cohort.Seen> first(
            TableDefinition table, int index, Cohort.@Nullable Seen from, Predicate<Cohort.Seen> suits) {
        Stream<Cohort.Seen> later = states.getOrDefault(Cohort.placeOf(table.name(), index), List.of()).stream()
                .filter(seen -> from == null || seen.logPosition() > from.logPosition());
        return Stream.concat(Stream.ofNullable(from), later)
                .filter(seen -> seen.definition().id().equals(table.id()))
                .filter(suits)
                .findFirst();
    }
}
