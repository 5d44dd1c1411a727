package io.tidewater.server;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.TableName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** Two nodes for all the tests that break nothing, since settling takes seconds. Each test has its own tables. */
final class SharedCluster implements AutoCloseable {
    final TestCluster cluster;
    final NodeServer node;
    final Http first;
    final Http second;
    private final Path dir = Files.createTempDirectory("tidewater-test");

    private SharedCluster() throws IOException {
        cluster = new TestCluster(dir, Map.of());
        node = cluster.startNode();
        first = new Http(node.address());
        second = new Http(cluster.startNode().address());
        TestCluster.awaitSettled(first, 2);
        TestCluster.awaitSettled(second, 2);
    }

    /** A name in the namespace whose home is on the second node. */
    String nameOnSecond(String namespace) {
        var routes = first.get("/v1/status").ok().path("routes");
        return IntStream.range(0, 1000)
                .mapToObj(i -> new TableName(namespace, "t" + i))
                .filter(name -> routes.valueStream()
                        .anyMatch(route -> route.path("address").asText().equals(second.address())
                                && route.path("start").asLong() <= HashSpace.positionOf(name, 0)
                                && HashSpace.positionOf(name, 0)
                                        < route.path("end").asLong()))
                .findFirst()
                .orElseThrow()
                .toString();
    }

    @Override
    public void close() throws IOException {
        cluster.close();
        try (var files = Files.walk(dir)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        }
    }

    /** Gives the cluster to a test's constructor. */
    static final class Resolver implements ParameterResolver {
        @Override
        public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
            return parameter.getParameter().getType() == SharedCluster.class;
        }

        @Override
        public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
            return context.getRoot()
                    .getStore(ExtensionContext.Namespace.GLOBAL)
                    .computeIfAbsent(SharedCluster.class, _ -> {
                        try {
                            return new SharedCluster();
                        } catch (IOException e) {
                            throw new AssertionError(e);
                        }
                    });
        }
    }
}
