package io.tidewater.bench.rig;

import io.tidewater.bench.history.FaultEvent;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.plan.Strike;
import io.tidewater.bench.workload.Fault;
import io.tidewater.bench.workload.Fault.Details;
import io.tidewater.bench.workload.Workload;
import io.tidewater.blob.BlobAdmin;
import io.tidewater.blob.Profile;
import io.tidewater.cluster.Member;
import io.tidewater.cluster.Signals;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Carries out a workload's faults on schedule. */
final class Faults {
    private static final Duration POLL = Duration.ofMillis(200);

    /** In a burst, asking who owns a table takes so long that the fault would come late. */
    private static final long LOOK_UP_AHEAD_MICROS = 1_000_000;

    private final Workload workload;
    private final List<Victim> nodes;
    private final Store store;
    private final Predicate<Member> isReady;
    private final ToIntFunction<String> ownerOfGroup;
    private final BiConsumer<Long, String> narration;
    private final AtomicBoolean storeSuffers = new AtomicBoolean();
    private final CountDownLatch over = new CountDownLatch(1);
    private final List<FaultEvent> events = new CopyOnWriteArrayList<>();
    private final List<CompletableFuture<Void>> running = new CopyOnWriteArrayList<>();

    /** The blob service and the ways to it. */
    record Store(Member process, BlobAdmin admin, StoreLinks links) {}

    Faults(
            Workload workload,
            List<Victim> nodes,
            Store store,
            Predicate<Member> isReady,
            ToIntFunction<String> ownerOfGroup,
            BiConsumer<Long, String> narration) {
        this.workload = workload;
        this.nodes = nodes;
        this.store = store;
        this.isReady = isReady;
        this.ownerOfGroup = ownerOfGroup;
        this.narration = narration;
    }

    static FaultEvent event(Strike strike, @Nullable Integer node, long atMicros, @Nullable String skipped) {
        return event(strike, node, atMicros, strike.fault().forMicros(), skipped);
    }

    private static FaultEvent event(
            Strike strike, @Nullable Integer node, long atMicros, long forMicros, @Nullable String skipped) {
        return new FaultEvent(
                strike.entry(),
                strike.firing(),
                strike.fault().kind().label(),
                node,
                Math.round(atMicros / 1e3) / 1e3,
                forMicros / 1e6,
                skipped);
    }

    void start(RunClock clock) {
        spawn(() -> {
            for (Strike strike : Strike.all(workload)) {
                if (!waitFor(clock.until(strike.atMicros() - LOOK_UP_AHEAD_MICROS))) {
                    return;
                }
                List<Integer> targets = strike.nodes(workload, ownerOfGroup);
                if (!waitFor(clock.until(strike.atMicros()))) {
                    return;
                }
                new Firing(strike, clock).hit(targets);
            }
        });
    }

    /** Cuts short the faults that are still on, and waits for their nodes to be started again. */
    List<FaultEvent> finish() {
        over.countDown();
        for (int i = 0; i < running.size(); i++) {
            running.get(i).join();
        }
        return List.copyOf(events);
    }

    private final class Firing {
        private final Strike strike;
        private final Fault fault;
        private final RunClock clock;

        Firing(Strike strike, RunClock clock) {
            this.strike = strike;
            this.fault = strike.fault();
            this.clock = clock;
        }

        void hit(List<Integer> targets) {
            switch (fault.kind()) {
                case KILL -> harmEach(targets, Victim::kill);
                case WIPE -> harmEach(targets, Victim::wipe);
                case RESTART -> harmEach(targets, Victim::stop);
                case PAUSE -> harmEach(targets, Victim::pause);
                case CUT_PEERS -> harmEach(targets, Victim::cutPeers);
                case CUT_BLOB -> harmEach(targets, Victim::cutBlob);
                case ROLL -> spawn(() -> targets.forEach(this::restartAndAwait));
                case JOIN ->
                    targets.forEach(node -> {
                        begins(node, true);
                        nodes.get(node).join();
                    });
                case CRAWL -> {
                    List<Integer> claimed = claim(targets);
                    spawn(() -> {
                        crawl(claimed.stream()
                                .map(node -> nodes.get(node).member())
                                .toList());
                        claimed.forEach(this::release);
                    });
                }
                case LINK -> impairLinks(targets);
                case BLOB_CRAWL -> harmStore(() -> crawl(List.of(store.process)));
                case BLOB_PROFILE ->
                    harmStore(() -> {
                        store.admin.setProfile(((Details.OtherProfile) fault.details()).profile());
                        undoLater(() -> store.admin.setProfile(Profile.named(workload.blobProfile())));
                    });
            }
        }

        private void harmEach(List<Integer> targets, Function<Victim, Runnable> harm) {
            claim(targets)
                    .forEach(node -> spawn(() -> {
                        undoLater(harm.apply(nodes.get(node)));
                        release(node);
                    }));
        }

        private void harmStore(Runnable harm) {
            if (begins(null, storeSuffers.compareAndSet(false, true))) {
                spawn(() -> {
                    harm.run();
                    storeSuffers.set(false);
                    ends(null);
                });
            }
        }

        private void impairLinks(List<Integer> targets) {
            Optional<Runnable> heal = store.links.impair(targets, (Details.Link) fault.details());
            targets.forEach(node -> begins(node, heal.isPresent()));
            heal.ifPresent(undo -> spawn(() -> {
                undoLater(undo);
                targets.forEach(this::ends);
            }));
        }

        /** Its event lasts until the node is ready again. */
        private void restartAndAwait(int node) {
            Victim victim = nodes.get(node);
            long began = clock.micros();
            if (over.getCount() == 0) {
                events.add(event(strike, node, began, "the run ended first"));
            } else if (victim.claim()) {
                narrate(describe(node));
                undoLater(victim.stop());
                boolean running = true;
                while (running && victim.member().isAlive() && !isReady.test(victim.member())) {
                    running = waitFor(POLL);
                }
                events.add(event(strike, node, began, clock.micros() - began, null));
                release(node);
            } else {
                begins(node, false);
            }
        }

        /** All keep one beat, since processes that shared a core by turns would each have the whole of it. */
        private void crawl(List<Member> members) {
            var turns = (Details.Turns) fault.details();
            try (var signals = new Signals()) {
                long end = clock.micros() + fault.forMicros();
                while (clock.micros() < end && over.getCount() > 0) {
                    signals.pause(members);
                    waitFor(clock.until(Math.min(end, clock.micros() + turns.stopMicros())));
                    signals.resume(members);
                    waitFor(clock.until(Math.min(end, clock.micros() + turns.runMicros())));
                }
            }
        }

        private void undoLater(Runnable undo) {
            waitFor(Duration.ofNanos(fault.forMicros() * 1000));
            undo.run();
        }

        private List<Integer> claim(List<Integer> targets) {
            return targets.stream()
                    .filter(node -> begins(node, nodes.get(node).claim()))
                    .toList();
        }

        private void release(int node) {
            nodes.get(node).release();
            ends(node);
        }

        /** Records that the fault begins or, if its subject is not {@code free}, is skipped. Gives {@code free}. */
        private boolean begins(@Nullable Integer node, boolean free) {
            String subject = node == null ? "store" : fault.kind() == Fault.Kind.LINK ? "link" : "node";
            events.add(
                    event(strike, node, clock.micros(), free ? null : "the " + subject + " is already under a fault"));
            narrate(
                    free
                            ? describe(node)
                                    + (fault.kind() == Fault.Kind.JOIN ? "" : " for " + fault.forMicros() / 1e6 + " s")
                            : "skipping the " + describe(node) + ", which is already under a fault");
            return free;
        }

        private void ends(@Nullable Integer node) {
            narrate("the " + describe(node) + " is over");
        }

        private String describe(@Nullable Integer node) {
            return fault.kind().label() + (node == null ? "" : " of node " + node);
        }

        private void narrate(String text) {
            narration.accept(clock.micros(), text);
        }
    }

    /** False if the run ended first. */
    private boolean waitFor(Duration time) {
        try {
            return !over.await(time.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private void spawn(Runnable task) {
        running.add(CompletableFuture.runAsync(
                task, thread -> Thread.ofPlatform().name("bench-fault").daemon().start(thread)));
    }
}
