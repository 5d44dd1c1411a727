package io.tidewater.simulator.world;

import io.tidewater.api.time.Scheduler;
import io.tidewater.core.format.AddedBucket;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.ShardStriping;
import io.tidewater.simulator.world.StoreRequest.Verb;
import io.tidewater.store.Bucket;
import io.tidewater.store.Buckets;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.StoreTime;
import io.tidewater.store.ThrottledException;
import io.tidewater.store.Transfer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The object store: consistent and durable, but its requests take time and meet any {@link Fate}. */
public final class SimulatedStore {
    /** Nodes see the objects as striped over this many buckets, unless the store is made with another number. */
    public static final int STRIPES = 2;

    /** A real node sends files and packs on threads of their own, so that no log write waits behind them. */
    private static final int BULK_BYTES = 64 << 10;

    private static final byte[] NO_BYTES = {};

    private final World world;
    private final List<Host> seeFullLinks = new ArrayList<>();
    private final int stripes;
    private final Map<Integer, Wire.Pair> links = new HashMap<>();
    private final MemoryBucket bucket = new MemoryBucket();
    private final List<Rule<StoreRequest, Fate>> rules = new ArrayList<>();
    private final List<Rule<StoreRequest, Duration>> delays = new ArrayList<>();
    private final List<Observer> observers = new ArrayList<>();
    private final Set<String> cutOff = new HashSet<>();
    private Weather weather = Weather.CALM;
    private long requests;
    private int stragglers;
    private int added;

    /** Sees each change at the instant that it takes effect. */
    public interface Observer {
        /** A node has asked for this key, though it may hold the request back. */
        default void wanted(String key) {}

        default void sent(StoreRequest request) {}

        default void stored(StoreRequest request) {}

        /** A read has reached the store, which has no such key. */
        default void missed(StoreRequest request) {}

        default void deleted(Host sender, String key) {}
    }

    /**
     * How the store behaves where no rule applies.
     *
     * @param faultRate the share of requests that meet one of the {@code faults}
     * @param pageKeys small pages make a listing several requests, between which the store can change
     */
    public record Weather(double slowestMillis, double faultRate, List<Fate> faults, int pageKeys) {
        public static final Weather CALM = new Weather(20, 0, List.of(), 1000);
    }

    /** The requests that a bucket refuses. */
    public enum Cut {
        EVERYTHING,
        PUTS,
        GETS;

        boolean covers(StoreRequest request) {
            return switch (this) {
                case EVERYTHING -> true;
                case PUTS -> request.puts();
                case GETS -> request.verb() == Verb.GET;
            };
        }
    }

    private Duration dateError = Duration.ZERO;
    private boolean tellsTheTime = true;

    public SimulatedStore(World world) {
        this(world, STRIPES);
    }

    /** From now on its answers tell a time that is wrong by this much. */
    public void setDateError(Duration error) {
        dateError = error;
    }

    public void tellTheTime(boolean tells) {
        tellsTheTime = tells;
    }

    public SimulatedStore(World world, int stripes) {
        this.world = world;
        this.stripes = stripes;
    }

    /** How many there are, added ones included. */
    public int buckets() {
        return stripes + added;
    }

    public int bucketOf(String key) {
        return ShardStriping.INSTANCE.stripeOf(key, stripes);
    }

    /** What all hosts with {@link Hardware} share on their way to this bucket. It has no limit until it is given one. */
    public Wire.Pair linkOf(int stripe) {
        return links.computeIfAbsent(stripe, _ -> new Wire.Pair(world, Wire.UNLIMITED));
    }

    public NavigableMap<String, byte[]> objects() {
        return bucket.objects();
    }

    /** The same objects, answering at once and without faults. */
    public Bucket direct() {
        return bucket;
    }

    /** The same, and arranged in buckets as nodes see them. No observer hears of what is done through it. */
    public Bucket seenByCommands() {
        var buckets = new Buckets(stripes, ShardStriping.INSTANCE);
        return (Bucket) Proxy.newProxyInstance(
                Bucket.class.getClassLoader(),
                new Class<?>[] {Bucket.class},
                (_, method, arguments) ->
                        method.getName().equals("buckets") ? buckets : method.invoke(bucket, arguments));
    }

    public long requests() {
        return requests;
    }

    /** Whether a request that its sender gave up on has yet to land. */
    public boolean hasStragglers() {
        return stragglers > 0;
    }

    public void observe(Observer observer) {
        observers.add(observer);
    }

    public void wanted(String key) {
        observers.forEach(observer -> observer.wanted(key));
    }

    public void setWeather(Weather weather) {
        this.weather = weather;
    }

    public Rule<StoreRequest, Fate> when(Predicate<StoreRequest> matches, Fate fate) {
        var rule = new Rule<>(matches, fate);
        rules.add(rule);
        return rule;
    }

    /** Those requests take so much longer to reach the store, and only then meet their fate. */
    public Rule<StoreRequest, Duration> delay(Predicate<StoreRequest> matches, Duration longer) {
        var rule = new Rule<>(matches, longer);
        delays.add(rule);
        return rule;
    }

    /** As an operator does. */
    public void addBucket() {
        int number = stripes + added++;
        bucket.put(AddedBucket.keyOf(number), Envelope.CLUSTER.write(new AddedBucket("s3://added-" + number + "/")));
    }

    /** The host takes its link for full, as it may when its uploads pile up, until the result is run. */
    public Runnable showFullLinkTo(Host host) {
        seeFullLinks.add(host);
        return () -> seeFullLinks.remove(host);
    }

    /** False if the host is cut off already. */
    public boolean cutOff(String host) {
        return cutOff.add(host);
    }

    public void reconnect(String host) {
        cutOff.remove(host);
    }

    /** One bucket stops answering those requests of those hosts, or fails them. */
    public Rule<StoreRequest, Fate> cutBucket(int stripe, Cut cut, List<String> hosts, Fate fate) {
        return when(
                request -> hosts.contains(request.sender().name())
                        && cut.covers(request)
                        && bucketOf(request.key()) == stripe,
                fate);
    }

    public void heal() {
        weather = Weather.CALM;
        cutOff.clear();
        links.values().forEach(Wire.Pair::heal);
        rules.forEach(Rule::lift);
        rules.clear();
        delays.clear();
    }

    /** The store as one process sees it. */
    public Bucket seenFrom(Host host) {
        return new View(host);
    }

    private <T> CompletableFuture<T> exchange(
            StoreRequest request, Scheduler thread, Scheduler bulk, Supplier<T> effect) {
        requests++;
        observers.forEach(observer -> observer.sent(request));
        var exchange = new Exchange<>(request, thread, effect);
        world.spend(Cost.STORE_REQUEST, 1);
        if (request.verb() == Verb.PUT
                && request.bytes().length >= BULK_BYTES
                && request.sender().hardware().isPresent()) {
            bulk.execute(() -> send(request, exchange));
            return exchange.answer;
        }
        return send(request, exchange);
    }

    private <T> CompletableFuture<T> send(StoreRequest request, Exchange<T> exchange) {
        world.spend(Cost.BYTE_MOVED, request.bytes().length);
        for (Rule<StoreRequest, Duration> delay : delays) {
            if (delay.takes(request)) {
                stragglers++;
                world.after(delay.treatment(), () -> {
                    stragglers--;
                    decide(request, exchange);
                });
                return exchange.answer;
            }
        }
        return decide(request, exchange);
    }

    private <T> CompletableFuture<T> decide(StoreRequest request, Exchange<T> exchange) {
        for (Rule<StoreRequest, Fate> rule : rules) {
            if (rule.takes(request)) {
                if (rule.treatment() == Fate.HELD) {
                    rule.hold(() -> exchange.meet(Fate.SUCCEEDS));
                }
                return exchange.meet(rule.treatment());
            }
        }
        if (cutOff.contains(request.sender().name())) {
            return exchange.meet(world.dice().chance(0.5) ? Fate.VANISHES : Fate.FAILS);
        }
        return exchange.meet(
                world.dice().chance(weather.faultRate) ? world.dice().pick(weather.faults) : Fate.SUCCEEDS);
    }

    private Duration oneWay() {
        return world.dice().millis(weather.slowestMillis / 20, weather.slowestMillis / 2);
    }

    private final class Exchange<T> implements Transfer.Progress {
        private final StoreRequest request;
        private final Scheduler thread;
        private final Supplier<T> effect;
        private final boolean metered;
        private final CompletableFuture<T> answer;
        private long movedAtNanos = world.nowNanos();
        private long announcedBytes;

        Exchange(StoreRequest request, Scheduler thread, Supplier<T> effect) {
            this.request = request;
            this.thread = thread;
            this.effect = effect;
            this.metered = request.sender().hardware().isPresent();
            this.answer = metered ? new Transfer<>(this) : new CompletableFuture<>();
        }

        @Override
        public Duration quietFor() {
            return Duration.ofNanos(world.nowNanos() - movedAtNanos);
        }

        @Override
        public long announcedBytes() {
            return announcedBytes;
        }

        CompletableFuture<T> meet(Fate fate) {
            if (fate != Fate.SUCCEEDS) {
                world.coverage().count("store request " + fate);
                world.note(() -> request + " " + fate);
            }
            switch (fate) {
                case SUCCEEDS -> upload(this::landAndAnswer);
                case FAILS -> fail(new IOException("500 from the store"));
                case THROTTLED -> fail(new ThrottledException());
                case VANISHES, HELD -> {}
                case LANDS_BUT_FAILS ->
                    upload(() -> {
                        land();
                        fail(new IOException("connection reset"));
                    });
                case LANDS_UNANSWERED -> upload(this::land);
                case LANDS_LATE -> {
                    fail(new IOException("connection reset"));
                    muchLater(this::land);
                }
                case REPEATS -> {
                    upload(this::landAndAnswer);
                    muchLater(this::land);
                }
                case STALLS -> muchLater(this::landAndAnswer);
            }
            return answer;
        }

        private T land() {
            return effect.get();
        }

        private void landAndAnswer() {
            T value = land();
            announcedBytes =
                    value instanceof Optional<?> found && found.orElse(null) instanceof byte[] body ? body.length : 0;
            move(
                    request.sender().storeLink().in(),
                    Wire.Pair::out,
                    announcedBytes,
                    () -> thread.schedule(oneWay(), () -> {
                        world.spend(Cost.BYTE_MOVED, announcedBytes);
                        answer.complete(value);
                    }));
        }

        private void upload(Runnable arrival) {
            move(
                    request.sender().storeLink().out(),
                    Wire.Pair::in,
                    request.bytes().length,
                    () -> world.after(oneWay(), arrival));
        }

        /** A request that its sender gives up stops taking bandwidth, and what it has taken is wasted. */
        private void move(Wire atHost, Function<Wire.Pair, Wire> atBucket, long bytes, Runnable arrival) {
            if (!metered || bytes == 0) {
                arrival.run();
                return;
            }
            BooleanSupplier goesOn = () -> {
                movedAtNanos = world.nowNanos();
                return !answer.isCancelled() && !request.sender().dead();
            };
            atHost.carry(atBucket.apply(linkOf(bucketOf(request.key()))), bytes, goesOn, arrival);
        }

        private void fail(Exception cause) {
            thread.schedule(oneWay(), () -> answer.completeExceptionally(cause));
        }

        private void muchLater(Runnable landing) {
            stragglers++;
            world.after(world.dice().millis(100, 40_000), () -> {
                stragglers--;
                landing.run();
            });
        }
    }

    private final class View implements Bucket {
        private final Buckets buckets = new Buckets(stripes, ShardStriping.INSTANCE);
        private final Host host;
        private final Scheduler thread;
        private final Scheduler bulk;

        View(Host host) {
            this.host = host;
            this.thread = host.newThread();
            this.bulk = host.newThread();
        }

        private <T> CompletableFuture<T> submit(StoreRequest request, Supplier<T> effect) {
            return exchange(request, thread, bulk, effect);
        }

        private StoreRequest request(Verb verb, String key, byte[] bytes) {
            return new StoreRequest(host, verb, key, bytes, world.nowNanos());
        }

        @Override
        public CompletableFuture<Void> put(String key, byte[] bytes) {
            var request = request(Verb.PUT, key, bytes);
            return submit(request, () -> store(request)).thenApply(_ -> null);
        }

        @Override
        public CompletableFuture<Boolean> putIfAbsent(String key, byte[] bytes) {
            var request = request(Verb.PUT_IF_ABSENT, key, bytes);
            return submit(request, () -> !objects().containsKey(key) && store(request));
        }

        private boolean store(StoreRequest request) {
            bucket.put(request.key(), request.bytes());
            world.remember(request.key().hashCode() + Arrays.hashCode(request.bytes()));
            world.note(() -> "stored " + request);
            observers.forEach(observer -> observer.stored(request));
            return true;
        }

        @Override
        public CompletableFuture<Optional<byte[]>> get(String key) {
            return getRange(key, 0, Integer.MAX_VALUE);
        }

        @Override
        public CompletableFuture<Optional<byte[]>> getRange(String key, long offset, int length) {
            var request = request(Verb.GET, key, NO_BYTES);
            return submit(request, () -> {
                Optional<byte[]> found = bucket.getRange(key, offset, length).join();
                if (found.isEmpty()) {
                    observers.forEach(observer -> observer.missed(request));
                }
                return found;
            });
        }

        @Override
        public CompletableFuture<Page> list(String prefix, String startAfter) {
            return submit(request(Verb.LIST, prefix, NO_BYTES), () -> {
                Page page = bucket.list(prefix, startAfter).join();
                List<String> keys = page.keys().subList(0, Math.min(page.keys().size(), weather.pageKeys));
                boolean last = page.next() == null && keys.size() == page.keys().size();
                return new Page(keys, last ? null : () -> list(prefix, keys.getLast()));
            });
        }

        @Override
        public CompletableFuture<Void> delete(List<String> keys) {
            return submit(request(Verb.DELETE, keys.getFirst(), NO_BYTES), () -> remove(keys))
                    .thenApply(_ -> null);
        }

        private boolean remove(List<String> keys) {
            for (String key : keys) {
                if (objects().containsKey(key)) {
                    bucket.delete(List.of(key));
                    world.note(() -> "deleted " + key + " for " + host);
                    observers.forEach(observer -> observer.deleted(host, key));
                }
            }
            return true;
        }

        @Override
        public Optional<StoreTime> storeTime(String prefix) {
            long now = Host.FIRST_WALL_MILLIS + world.nowNanos() / 1_000_000 + dateError.toMillis();
            return tellsTheTime ? Optional.of(new StoreTime(now, now)) : Optional.empty();
        }

        @Override
        public boolean isLinkFull() {
            return seeFullLinks.contains(host) || host.storeLink().out().isFull();
        }

        @Override
        public String locationOf(String key) {
            return bucket.locationOf(key);
        }

        @Override
        public Buckets buckets() {
            return buckets;
        }
    }
}
