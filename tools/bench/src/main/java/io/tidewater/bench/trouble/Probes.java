package io.tidewater.bench.trouble;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.rig.Pages;
import io.tidewater.cluster.LocalCluster;
import io.tidewater.cluster.Member;
import io.tidewater.store.Bucket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Ways to look at a running cluster from outside: by its pages, its store, and what Linux knows of its processes. */
final class Probes {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final int STORE_ATTEMPTS = 5;

    private Probes() {}

    static Reply.Status status(LocalCluster cluster, Pages pages) {
        return cluster.nodes().stream()
                .flatMap(node -> pages.status(node).stream())
                .findFirst()
                .orElseThrow(() -> new TidewaterException(ErrorCode.UNAVAILABLE, "no node gives its status"));
    }

    static Route routeOf(TableName table, List<Route> routes) {
        long position = HashSpace.positionOf(table, 0);
        return routes.stream()
                .filter(route -> route.contains(position))
                .findFirst()
                .orElseThrow();
    }

    /** Whether every node has a part of the hash space, and none over 1.3 times its share. */
    static boolean isEven(LocalCluster cluster, Pages pages) {
        int nodes = cluster.nodes().size();
        Map<String, Long> widths = pages.status(cluster.node(0)).stream()
                .flatMap(status -> status.routes().stream())
                .collect(Collectors.groupingBy(
                        route -> Objects.requireNonNullElse(route.address(), ""),
                        Collectors.summingLong(route -> route.end() - route.start())));
        return widths.size() == nodes
                && !widths.containsKey("")
                && Collections.max(widths.values()) < 1.3 * HashSpace.SIZE / nodes;
    }

    /** The seconds until the condition held, or nothing if it did not in time. */
    static OptionalDouble await(BooleanSupplier condition, int limitSeconds) throws InterruptedException {
        RunClock clock = RunClock.startingIn(Duration.ZERO);
        while (!condition.getAsBoolean()) {
            if (clock.micros() > limitSeconds * 1_000_000L) {
                return OptionalDouble.empty();
            }
            Thread.sleep(POLL);
        }
        return OptionalDouble.of(Tally.rounded(clock.micros() / 1e6));
    }

    static List<String> keysIn(Bucket bucket, String prefix) {
        var keys = new ArrayList<String>();
        Supplier<CompletableFuture<Bucket.Page>> next = () -> bucket.list(prefix, "");
        while (next != null) {
            Bucket.Page page = insist(next);
            keys.addAll(page.keys());
            next = page.next();
        }
        return keys;
    }

    /** The store's profile fails a request now and then. */
    static <T> T insist(Supplier<CompletableFuture<T>> request) {
        for (int attempt = 1; ; attempt++) {
            try {
                return request.get().join();
            } catch (CompletionException e) {
                if (attempt == STORE_ATTEMPTS) {
                    throw e;
                }
            }
        }
    }

    /** 0 for a process that is down. */
    static int descriptors(Member member) {
        return entries(member, "fd").size();
    }

    /** The CPU seconds of the nodes' living threads, by their names without numbers. */
    static Map<String, Double> threadSeconds(List<Member> nodes) {
        var seconds = new TreeMap<String, Double>();
        for (Path thread :
                nodes.stream().flatMap(node -> entries(node, "task").stream()).toList()) {
            try {
                seconds.merge(
                        Files.readString(thread.resolve("comm")).strip().replaceAll("[-#\\d]+$", ""),
                        Long.parseLong(Files.readString(thread.resolve("schedstat"))
                                        .split(" ", 2)[0])
                                / 1e9,
                        Double::sum);
            } catch (IOException _) {
                // The thread has ended.
            }
        }
        seconds.replaceAll((_, used) -> Tally.rounded(used));
        return seconds;
    }

    static String outputOf(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(command[0] + " failed: " + output);
        }
        return output;
    }

    private static List<Path> entries(Member member, String folder) {
        try (Stream<Path> entries =
                Files.list(Path.of("/proc", Long.toString(member.pid().orElse(0)), folder))) {
            return entries.toList();
        } catch (IOException | UncheckedIOException _) {
            return List.of();
        }
    }
}
