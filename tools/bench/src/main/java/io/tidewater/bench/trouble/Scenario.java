package io.tidewater.bench.trouble;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** The kinds of trouble that {@code scripts/trouble} can put a cluster of real nodes through. */
public enum Scenario {
    CONTROL("No trouble. One bucket is behind a relay, which does nothing."),
    CAPACITY("The rate rises in steps, to find what the cluster can store."),
    SCALE("The cost of a node under load and then idle. Give --nodes: three share a core."),
    NODE_STUTTERS("One node runs for 100 ms in every 800, so no pause reaches the failure timeout."),
    NODE_CRAWLS("One node runs for 15 ms in every 100, which is under half of what it needs."),
    TWO_CRAWL("Two nodes on different cores do that."),
    ALL_CRAWL("Every node runs for 20 ms in every 100: about a third of its usual CPU."),
    BUCKET_SLOW("One bucket of four takes 2 s longer for each request."),
    BUCKET_DOWN("One bucket of four does not answer."),
    FIRST_BUCKET_DOWN("The same for the first bucket, which has the heartbeats."),
    BUCKET_NARROW("One bucket of four carries about a fifth of its usual uploads."),
    LINK_NARROW("One node's link to the store carries about a fifth of its usual uploads."),
    LINK_LOSSY("One node's link to the store loses three pieces in ten."),
    STORE_BAD("The whole store has the profile s3-bad."),
    BROWN_OUT("The whole store runs for 50 ms in every second."),
    OVERLOAD_MILD("A surge brings the load to 1.5 times the capacity, which is found first."),
    OVERLOAD_TWICE("The same, to twice the capacity."),
    OVERLOAD_THRICE("The same, to three times."),
    RECONNECT("Every job vanishes, and all come back at the burst with full TLS handshakes."),
    KILL_THIRD("A third of the nodes die 0.2 s into the burst, and start again 15 s later."),
    ROLLING_RESTART("Each node is stopped and started, as soon as the one before is ready."),
    DOUBLE("Half of the nodes carry half of the load, and the others join at once."),
    HOT_TABLET("A rising rate into one tablet, on three full-size nodes. Needs 30 GB."),
    HOT_TABLE("The same with 16 tablets."),
    SMALL_BATCHES("The highest rate of one full-size node, in batches of one row."),
    LARGE_BATCHES("The same in batches of 1,000 rows. Needs 30 GB."),
    MANY_TABLES("Three nodes get ever more idle tables: heap, snapshots, listings and takeovers.");

    private final String description;

    Scenario(String description) {
        this.description = description;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public String description() {
        return description;
    }

    /** Takes minutes, and leaves this process confined to the harness's CPUs. Gives the figures. */
    public ObjectNode run(TroubleOptions options) throws IOException, InterruptedException {
        var stage = new Staging(options);
        return switch (this) {
            case CONTROL -> stage.control();
            case CAPACITY -> stage.capacity();
            case SCALE -> stage.scale();
            case NODE_STUTTERS -> stage.crawl(List.of(1), 100, 700);
            case NODE_CRAWLS -> stage.crawl(List.of(1), 15, 85);
            case TWO_CRAWL -> stage.crawl(List.of(1, 3), 15, 85);
            case ALL_CRAWL ->
                stage.forAll(offer -> offer.fault("crawl")
                        .put("node", "all")
                        .put("run_ms", 20)
                        .put("stop_ms", 80));
            case BUCKET_SLOW -> stage.bucket(Staging.LAST_BUCKET, link -> link.put("delay_ms", 1000));
            case BUCKET_DOWN -> stage.bucket(Staging.LAST_BUCKET, link -> link.put("down", true));
            case FIRST_BUCKET_DOWN -> stage.bucket(0, link -> link.put("down", true));
            case BUCKET_NARROW ->
                stage.bucket(Staging.LAST_BUCKET, link -> link.put("mb_per_s", stage.uploadsOfABucket() / 5));
            case LINK_NARROW -> stage.link(link -> link.put("mb_per_s", stage.uploadsOfANode() / 5));
            case LINK_LOSSY -> stage.link(link -> link.put("loss", 0.3));
            case STORE_BAD -> stage.forAll(offer -> offer.fault("blob_profile").put("profile", "s3-bad"));
            case BROWN_OUT ->
                stage.forAll(
                        offer -> offer.fault("blob_crawl").put("run_ms", 50).put("stop_ms", 950));
            case OVERLOAD_MILD -> stage.overload(1.5);
            case OVERLOAD_TWICE -> stage.overload(2);
            case OVERLOAD_THRICE -> stage.overload(3);
            case RECONNECT -> stage.reconnect();
            case KILL_THIRD -> stage.killThird();
            case ROLLING_RESTART -> stage.rollingRestart();
            case DOUBLE -> stage.doubling();
            case HOT_TABLET -> stage.hot(1);
            case HOT_TABLE -> stage.hot(16);
            case SMALL_BATCHES -> new HighestRate(options, 1, 1000, 30).measure();
            case LARGE_BATCHES -> new HighestRate(options, 1000, 80, 2).measure();
            case MANY_TABLES -> ManyTables.measure(options);
        };
    }
}
