package io.tidewater.bench.trouble;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Wire;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Sets up and runs each {@link Scenario} that has a load. */
record Staging(TroubleOptions options) {
    static final int LAST_BUCKET = Shape.BUCKETS - 1;

    /** Of a small node under the steady load. */
    private static final double UPLOAD_MB_PER_SECOND = 5.5;

    private static final int RAMP_START = 25;
    private static final int RAMP_STEPS = 5;
    private static final int STEP_SECONDS = 12;
    private static final int RAMP_END = RAMP_START + RAMP_STEPS * STEP_SECONDS;

    /** In normal loads. */
    private static final double FIRST_STEP_HEIGHT = 0.8;

    double uploadsOfANode() {
        return UPLOAD_MB_PER_SECOND * options.rate();
    }

    double uploadsOfABucket() {
        return uploadsOfANode() * Shape.usual(options).nodes() / Shape.BUCKETS;
    }

    ObjectNode control() throws IOException {
        return forAll(offer -> offer.fault("link")
                .put("node", "all")
                .put("bucket", LAST_BUCKET)
                .put("times", 0));
    }

    /** Trouble that strikes all tables alike. */
    ObjectNode forAll(Consumer<Offer> trouble) throws IOException {
        return steady(Shape.usual(options), new Blame.Nobody(), trouble).run().figures();
    }

    ObjectNode crawl(List<Integer> nodes, int runMillis, int stopMillis) throws IOException {
        Consumer<Offer> trouble =
                offer -> offer.fault("crawl", nodes).put("run_ms", runMillis).put("stop_ms", stopMillis);
        return steady(Shape.usual(options), new Blame.Nodes(nodes, Offer.START), trouble)
                .run()
                .figures();
    }

    ObjectNode bucket(int bucket, Consumer<ObjectNode> link) throws IOException {
        return relayed(
                new Blame.OneBucket(bucket),
                offer -> link.accept(offer.fault("link").put("node", "all").put("bucket", bucket)));
    }

    ObjectNode link(Consumer<ObjectNode> link) throws IOException {
        return relayed(new Blame.Nodes(List.of(1), Offer.START), offer -> link.accept(offer.fault("link", List.of(1))));
    }

    /** A cluster that keeps up with the last step has not shown its capacity, and gets a ramp that is twice as steep. */
    ObjectNode capacity() throws IOException {
        for (double height = FIRST_STEP_HEIGHT; ; height *= 2) {
            var surges = new ArrayList<Offer.Surge>();
            var steps = new ArrayList<Outcome.Step>();
            for (int at = RAMP_START; at < RAMP_END; at += STEP_SECONDS) {
                surges.add(new Offer.Surge(at, RAMP_END, height));
                steps.add(new Outcome.Step(at, at + STEP_SECONDS, 1 + height * surges.size()));
            }
            Outcome outcome = steady(overloaded(), new Blame.Surge(), offer -> {
                        offer.add(surges);
                        offer.dropMiddleBurst();
                    })
                    .run()
                    .troubleEndedAt(RAMP_END);
            long highest = outcome.addSteps(steps);
            if (highest < 0.97 * outcome.normalRate() * steps.getLast().times() || !isCorrect(outcome.figures())) {
                return outcome.figures().put("capacity", highest);
            }
            options.narration()
                    .accept("The cluster kept up with " + highest + " rows/s, so the ramp is run again, steeper");
        }
    }

    ObjectNode overload(double timesCapacity) throws IOException {
        Double known = options.capacity();
        if (known == null) {
            options.narration().accept("Finding the capacity first");
            ObjectNode ramp = capacity();
            options.narration().accept(ramp.toString());
            if (!isCorrect(ramp)) {
                return ramp;
            }
            known = ramp.path("capacity").asDouble();
        }
        double capacity = known;
        Outcome outcome = steady(overloaded(), new Blame.Surge(), offer -> {
                    double times = timesCapacity * capacity / offer.normalRate();
                    if (capacity <= offer.normalRate()) {
                        throw new TidewaterException(
                                ErrorCode.BAD_REQUEST, "the normal load is over the capacity already: lower --rate");
                    }
                    offer.add(List.of(new Offer.Surge(Offer.START, Offer.END, times - 1)));
                })
                .run();
        outcome.addShareOf(capacity);
        return outcome.figures();
    }

    ObjectNode reconnect() throws IOException {
        return steady(Shape.usual(options), new Blame.Nobody(), Offer::preemptEveryJob)
                .run()
                .troubleEndedAt(Offer.BURST)
                .figures();
    }

    ObjectNode killThird() throws IOException {
        Shape shape = Shape.usual(options);
        List<Integer> victims = IntStream.range(shape.nodes() - Math.max(1, shape.nodes() / 3), shape.nodes())
                .boxed()
                .toList();
        double at = Offer.BURST + 0.2;
        Consumer<Offer> trouble =
                offer -> offer.fault("kill", victims).put("at_s", at).put("for_s", Offer.END - at);
        return steady(shape, new Blame.Nodes(victims, Offer.BURST), trouble)
                .run()
                .figures();
    }

    ObjectNode rollingRestart() throws IOException {
        return forAll(offer -> {
            offer.lastUntil(Offer.END + 12 * offer.founders() + options.longerSeconds());
            offer.fault("roll").put("node", "all").put("for_s", 0);
        });
    }

    ObjectNode doubling() throws IOException {
        // An even number of cores, so that the new nodes bring their own.
        return steady(
                        Shape.twoToACore(options, options.cpus().size() / 4 * 2),
                        new Blame.Nobody(),
                        Offer::beginWithHalf)
                .meanwhile((rig, clock, figures) -> {
                    clock.sleepUntil(Offer.START * 1_000_000L);
                    figures.putNull("even_after_s");
                    Probes.await(() -> Probes.isEven(rig.cluster(), rig.pages()), 70)
                            .ifPresent(seconds -> figures.put("even_after_s", seconds));
                })
                .run()
                .troubleEndedAt(Offer.START)
                .figures();
    }

    ObjectNode hot(int tablets) throws IOException {
        Shape shape = Shape.threeLarge(options, "6656m");
        var offer = new Offer("hot", shape);
        offer.spreadOver(tablets);
        Outcome outcome = new Trial(shape, offer, new Blame.Nobody()).run();
        outcome.addSteps(outcome.workload().rateChanges().stream()
                .map(change -> new Outcome.Step(
                        Outcome.seconds(change.schedule().atMicros()),
                        Outcome.seconds(change.schedule().atMicros() + change.forMicros()),
                        change.factor()))
                .toList());
        return outcome.figures();
    }

    ObjectNode scale() throws IOException {
        Shape shape = Shape.threeToACore(options);
        return new Trial(shape, new Offer("scale", shape), new Blame.Nobody())
                .meanwhile((rig, clock, figures) -> {
                    clock.sleepUntil(15_000_000);
                    figures.putPOJO("loaded_per_node_s", NodeCosts.over(rig.cluster(), Duration.ofSeconds(30)));
                })
                .afterwards((rig, _, figures) -> {
                    Thread.sleep(Duration.ofSeconds(15));
                    figures.putPOJO("idle_per_node_s", NodeCosts.over(rig.cluster(), Duration.ofSeconds(20)));
                    figures.put(
                            "routes_bytes",
                            Wire.JSON.writeValueAsBytes(Probes.status(rig.cluster(), rig.pages())
                                            .routes())
                                    .length);
                })
                .run()
                .figures();
    }

    private ObjectNode relayed(Blame blame, Consumer<Offer> trouble) throws IOException {
        Outcome outcome = steady(Shape.usual(options), blame, trouble).run();
        outcome.addRelay();
        return outcome.figures();
    }

    /** To overload the nodes, the load needs at least twice their cores. */
    private Shape overloaded() {
        int cpus = options.cpus().size();
        return Shape.twoToACore(options, Math.max(cpus / 4, Math.min(2, cpus / 3)));
    }

    private static boolean isCorrect(ObjectNode figures) {
        return figures.path("correct").asBoolean();
    }

    private static Trial steady(Shape shape, Blame blame, Consumer<Offer> trouble) throws IOException {
        var offer = new Offer("steady", shape);
        trouble.accept(offer);
        return new Trial(shape, offer, blame);
    }
}
