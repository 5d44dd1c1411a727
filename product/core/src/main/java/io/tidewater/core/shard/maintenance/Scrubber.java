package io.tidewater.core.shard.maintenance;

import io.tidewater.api.table.BaseTable;
import io.tidewater.api.time.Futures;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.BaseFiles;
import io.tidewater.core.shard.state.ReferencedObjects;
import io.tidewater.core.shard.state.Tablet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Looks in the background for the objects that a shard's state names, so that the status shows a missing one before a reader meets it.
 * The usual cause is a copy of the bucket that was made while nodes ran. It replays like a sound one, and lacks the newest files.
 *
 * <p>A new owner looks for the packs as soon as it has caught up, since tables share them and they are few. A table takes about a dozen requests, and a
 * shard may have thousands, so tables are read on a slow schedule, the last written first. A table that an operator asks about is read
 * ahead of its turn. Once anything is found missing, the rest are read without delay. Runs on the loop.
 */
public final class Scrubber {
    /** On S3 that is about 200 reads a second, which nothing else notices. */
    private static final int AT_ONCE = 4;

    /** One table an hour by default, so that the cost grows neither with the tables nor with the changes of owner. */
    private static final int SWEEP_INTERVALS_PER_TABLE = 180;

    /** So many tables are read after the first interval, if the store may be a copy. A torn copy damages those that were written last. */
    private static final int SAMPLE_OF_A_COPY = 10;

    /** The pace within a round. Base tables take some work to read. */
    private static final int TABLES_PER_SWEEP_INTERVAL = 200;

    /** How long an operator's question waits for a table to be read. `tidewater status` takes 5 s of silence for a fault. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

    private record Need(Tablet tablet, String key) {
        boolean stands() {
            return ReferencedObjects.packsOf(tablet).anyMatch(key::equals);
        }
    }

    private final ShardContext context;
    private final BooleanSupplier catchingUp;
    private final Queue<Tablet> unvisited = new ArrayDeque<>();
    private final Set<String> packs = new HashSet<>();
    private final Queue<Need> unseen = new ArrayDeque<>();
    private final Map<Need, String> missing = new LinkedHashMap<>();
    private final BaseFiles baseFiles;
    private final SequencedSet<Tablet> unread = new LinkedHashSet<>();
    private final Map<Tablet, String> missingInBase = new LinkedHashMap<>();
    private int looking;
    private long rounds;
    private boolean inRounds;
    private boolean mayBeCopied;

    public Scrubber(ShardContext context, BooleanSupplier catchingUp) {
        this.context = context;
        this.catchingUp = catchingUp;
        this.baseFiles = new BaseFiles(context.env().store(), context.env().lake()::filesOf);
    }

    public void start() {
        unvisited.addAll(context.state().tablets());
        unvisited.stream()
                .filter(Tablet::isHome)
                .sorted(Comparator.comparingLong(Scrubber::lastWriteMillisOf).reversed())
                .forEach(unread::add);
        // Go by the table that has been idle longest, since writers may have resumed on a copy before this takeover.
        mayBeCopied = context.lossGuard()
                .mayBeCopied(unread.stream()
                        .map(Tablet::lastWriteMillis)
                        .filter(Objects::nonNull)
                        .min(Comparator.naturalOrder())
                        .orElse(0L));
        lookOnceCaughtUp();
        readSoon();
    }

    private void lookOnceCaughtUp() {
        if (catchingUp.getAsBoolean()) {
            context.chores().after(context.timing().tick(), this::lookOnceCaughtUp);
        } else {
            lookOn();
        }
    }

    /**
     * Reads the table now if it is still waiting for its turn, so a sound table is read once under each owner however often it is asked
     * about. Completes when the result is known, or after a short wait.
     */
    public CompletableFuture<Void> readAhead(Tablet tablet) {
        if (!unread.remove(tablet)) {
            return Futures.done();
        }
        CompletableFuture<Void> answer = Futures.pending();
        context.env().loop().schedule(LONGEST_WAIT, () -> answer.complete(null));
        read(tablet).thenRun(() -> {
            if (!inRounds) {
                readSoon();
            }
            answer.complete(null);
        });
        return answer;
    }

    private static long lastWriteMillisOf(Tablet home) {
        return Objects.requireNonNullElse(home.lastWriteMillis(), 0L);
    }

    public Optional<String> problem() {
        return problemAmong(_ -> true);
    }

    public Optional<String> problemOf(Tablet tablet) {
        return problemAmong(tablet::equals);
    }

    private Optional<String> problemAmong(Predicate<Tablet> tablets) {
        return missing.keySet().stream()
                .filter(need -> tablets.test(need.tablet()) && need.stands())
                .findFirst()
                .map(need -> describe(need.tablet(), missing.get(need)))
                .or(() -> missingInBase.keySet().stream()
                        .filter(home -> tablets.test(home) && stands(home))
                        .findFirst()
                        .map(home -> describe(home, missingInBase.get(home))));
    }

    private static String describe(Tablet tablet, @Nullable String key) {
        return tablet.ref().table() + " cannot be read: object " + key + " is missing";
    }

    private boolean stands(Tablet home) {
        return home.equals(context.state().find(home.ref()));
    }

    /** Starts the next round after an interval. A table that must be read again goes to the end of the queue. */
    private void readSoon() {
        inRounds = !unread.isEmpty();
        if (inRounds) {
            context.chores().after(context.settings().sweepInterval(), () -> readNext(tablesInRound(++rounds)));
        }
    }

    private int tablesInRound(long round) {
        if (problem().isPresent()) {
            return unread.size();
        }
        if (round == 1 && mayBeCopied) {
            return SAMPLE_OF_A_COPY;
        }
        return round % SWEEP_INTERVALS_PER_TABLE == 0 ? 1 : 0;
    }

    private void readNext(int left) {
        if (left == 0 || unread.isEmpty()) {
            readSoon();
            return;
        }
        Duration pause = context.settings().sweepInterval().dividedBy(TABLES_PER_SWEEP_INTERVAL);
        read(unread.removeFirst()).thenRun(() -> context.chores().after(pause, () -> readNext(left - 1)));
    }

    /** A file is rightly deleted once a later version has replaced it, so a lack counts only in the current one. */
    private CompletableFuture<Void> read(Tablet home) {
        if (!stands(home)) {
            missingInBase.remove(home);
            return Futures.done();
        }
        BaseTable base = home.home().base();
        return context.resume(lackOf(home)).handle((gone, failure) -> {
            if (failure == null && gone.isEmpty()) {
                missingInBase.remove(home);
                return null;
            }
            if (failure == null && base.equals(home.home().base())) {
                missingInBase.put(home, gone.get());
            }
            unread.add(home);
            return null;
        });
    }

    /** One of the table's files that is gone, if any is. */
    private CompletableFuture<Optional<String>> lackOf(Tablet home) {
        List<String> named = ReferencedObjects.filesOf(home).toList();
        BaseTable base = home.home().base();
        return baseFiles
                .lackAmong(named)
                .thenCompose(gone -> gone.isPresent() ? Futures.completed(gone) : baseFiles.lackOf(base));
    }

    private void lookOn() {
        while (looking < AT_ONCE && context.log().isOpen() && findUnseen()) {
            looking++;
            look(unseen.remove());
        }
    }

    /** Tablets share packs. The cache starts empty, so a pack in it has been seen in the store. */
    private boolean findUnseen() {
        while (unseen.isEmpty() && !unvisited.isEmpty()) {
            Tablet tablet = unvisited.remove();
            ReferencedObjects.packsOf(tablet)
                    .filter(key -> packs.add(key) && !context.env().cache().holds(key))
                    .forEach(key -> unseen.add(new Need(tablet, key)));
        }
        return !unseen.isEmpty();
    }

    /** One that is missing may be put back, so it is looked for again. */
    private void look(Need need) {
        context.resume(ReferencedObjects.lack(context.env().store(), need.key()))
                .whenComplete((gone, failure) -> {
                    looking--;
                    if (failure == null && gone.isPresent() && need.stands()) {
                        missing.put(need, gone.get());
                    } else if (failure == null) {
                        missing.remove(need);
                    }
                    if (failure != null || missing.containsKey(need)) {
                        context.chores().after(context.settings().sweepInterval(), () -> {
                            unseen.add(need);
                            lookOn();
                        });
                    }
                    lookOn();
                });
    }
}
