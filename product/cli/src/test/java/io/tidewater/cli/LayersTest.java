package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.CompiledClasses.Use;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Holds the product's compiled classes to the layout that docs/architecture.md describes. */
class LayersTest {
    /**
     * A layer is a module, or a package with those inside it. It may use the layers on its right, and whatever they may use.
     * Only earlier rows can be named, so no two layers use each other.
     */
    private static final String LAYERS = """
            api                    |
            protocol               | api
            parquet                | api
            client                 | protocol parquet
            formats                | api
            store                  | api
            cloud                  | store

            core.format            | store
            core.port              | api
            core.runtime           | core.format core.port protocol
            core.memory            | core.runtime
            core.arrival           | core.memory
            core.connection        | core.memory
            core.rows              | core.memory
            core.pack              | core.rows
            core.log               | core.memory
            core.lease             | core.pack
            core.workers           | core.lease
            core.pool              | core.workers

            core.shard.state       | core.log
            core.loss              | core.shard.state
            core.shard.context     | core.loss core.lease
            core.shard.pack        | core.shard.context
            core.shard.deletion    | core.shard.context
            core.scan              | core.shard.state core.pack
            core.shard.publish     | core.shard.context
            core.shard.maintenance | core.shard.publish
            core.shard.definition  | core.shard.context
            core.shard.merge       | core.shard.maintenance
            core.shard.ingest      | core.shard.merge core.shard.pack
            core.shard.calls       | core.shard.ingest core.shard.deletion core.shard.definition core.arrival
            core.shard             | core.shard.calls

            core.control.identity   | core.runtime
            core.control.membership | core.control.identity core.loss
            core.control.placement  | core.control.membership
            core.control.buckets    | core.control.membership
            core.node              | core.shard core.pool core.control.placement core.control.buckets core.connection

            lake                   | core.rows parquet
            repair                 | lake core.pack core.control.buckets
            server                 | core.node core.scan lake formats client cloud
            blob                   | cloud
            cluster                | server blob
            bench                  | cluster
            cli                    | bench repair
            """;

    private static final CompiledClasses PRODUCT = CompiledClasses.ofProduct();
    private static final Map<String, Set<String>> ALLOWED = readLayers();

    @Test
    void eachLayerUsesOnlyThoseBelowIt() {
        assertThat(PRODUCT.uses()
                        .filter(use -> !ALLOWED.get(layerOf(use.user())).contains(layerOf(use.used()))))
                .as("uses that the table of layers does not allow")
                .isEmpty();
    }

    @Test
    void everyLayerHasClasses() {
        assertThat(PRODUCT.names().map(LayersTest::layerOf)).containsAll(ALLOWED.keySet());
    }

    @Test
    void noPackageUsesItselfThroughOthers() {
        var used = new HashMap<String, Set<String>>();
        List<Use> across = PRODUCT.uses()
                .filter(use -> !packageOf(use.user()).equals(packageOf(use.used())))
                .toList();
        across.forEach(use -> used.computeIfAbsent(packageOf(use.user()), _ -> new HashSet<>())
                .add(packageOf(use.used())));

        assertThat(across.stream()
                        .filter(use -> reachable(packageOf(use.used()), used).contains(packageOf(use.user()))))
                .as("uses that lie on a cycle")
                .isEmpty();
    }

    /** It may hand a replayed state on to the shard, and so name its type. */
    @Test
    void aNodeCallsNothingInsideAShard() {
        assertThat(PRODUCT.calls()
                        .filter(call -> call.user().startsWith("core.node."))
                        .filter(call ->
                                call.used().matches("core\\.(shard\\.[a-z]+\\..*|log\\.(ShardLog|LogState|Trimmer))")))
                .isEmpty();
    }

    /** The table keeps it from the node's pools and its membership. This keeps it from the node's connections. */
    @Test
    void aShardReachesOtherNodesOnlyThroughCalls() {
        assertThat(PRODUCT.uses()
                        .filter(use -> use.user().matches("core\\.(shard|log)\\..*"))
                        .filter(use -> use.used().matches(".*\\.routing\\.(Transport|Router)")))
                .isEmpty();
    }

    private static String layerOf(String type) {
        String module = PRODUCT.moduleOf(type);
        return ALLOWED.keySet().stream()
                .filter(layer ->
                        layer.equals(module) || (layer.startsWith(module + ".") && type.startsWith(layer + ".")))
                .max(Comparator.comparingInt(String::length))
                .orElseThrow(() -> new AssertionError(type + " is in no layer: give its package a row in the table"));
    }

    private static String packageOf(String type) {
        return type.substring(0, type.lastIndexOf('.'));
    }

    private static Set<String> reachable(String start, Map<String, Set<String>> used) {
        var reached = new HashSet<String>();
        for (var next = new ArrayDeque<>(List.of(start)); !next.isEmpty(); ) {
            used.getOrDefault(next.remove(), Set.of()).stream()
                    .filter(reached::add)
                    .forEach(next::add);
        }
        return reached;
    }

    private static Map<String, Set<String>> readLayers() {
        var allowed = new LinkedHashMap<String, Set<String>>();
        for (String row : LAYERS.lines().filter(line -> !line.isBlank()).toList()) {
            List<String> names = List.of(row.split("[ |]+"));
            var usable = new HashSet<>(Set.of(names.getFirst()));
            for (String below : names.subList(1, names.size())) {
                assertThat(allowed).as("the rows above " + names.getFirst()).containsKey(below);
                usable.addAll(allowed.get(below));
            }
            allowed.put(names.getFirst(), usable);
        }
        return allowed;
    }
}
