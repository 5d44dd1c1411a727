package io.tidewater.cluster;

import static java.util.Objects.requireNonNull;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.blob.BlobServer;
import io.tidewater.blob.Https;
import io.tidewater.blob.Profile;
import io.tidewater.server.NodeServer;
import io.tidewater.server.settings.ServerSettings;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Gives this process over to a node or the blob service, until SIGINT or SIGTERM closes it. The {@code node} and {@code
 * blob} commands and the members of a local cluster all come here.
 */
public final class Services {
    private Services() {}

    /** Tells {@code ready} the node's address, and never returns. A signal hands its shards over first. */
    public static void runNode(ServerSettings settings, Consumer<String> ready) {
        NodeServer node = NodeServer.start(settings);
        node.ousted().thenAccept(why -> {
            System.err.println("error: " + why);
            Runtime.getRuntime().halt(1);
        });
        serve(node::close, () -> ready.accept(node.address()));
    }

    /** Tells {@code ready} the service's plain URL, and never returns. */
    public static void runBlob(BlobServer blob, Consumer<String> ready) {
        serve(blob::close, () -> ready.accept(blob.endpoint().toString()));
    }

    /** Reads {@code HOST:PORT}. */
    public static InetSocketAddress socketAddress(String listen) {
        URI address = URI.create("http://" + listen);
        return new InetSocketAddress(address.getHost(), address.getPort());
    }

    /** A {@link Member}'s process: {@code node} or {@code blob}, then its settings as {@code key=value}. */
    public static void main(String[] arguments) {
        Map<String, String> settings = Arrays.stream(arguments, 1, arguments.length)
                .map(argument -> argument.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
        Consumer<String> ready = address -> System.out.println("ready at " + address);
        try {
            if (arguments[0].equals("node")) {
                runNode(ServerSettings.resolve(settings, System.getenv()), ready);
            } else {
                runBlob(startBlob(settings), ready);
            }
        } catch (TidewaterException e) {
            System.err.println("error: " + e.getMessage());
            System.exit(1);
        }
    }

    private static BlobServer startBlob(Map<String, String> settings) {
        UnaryOperator<String> setting = key -> requireNonNull(settings.get(key), key);
        Https https = settings.containsKey("tls-listen")
                ? new Https(
                        socketAddress(setting.apply("tls-listen")),
                        Path.of(setting.apply("tls-cert")),
                        Path.of(setting.apply("tls-key")))
                : null;
        return BlobServer.start(
                Path.of(setting.apply("dir")),
                socketAddress(setting.apply("listen")),
                https,
                Profile.named(setting.apply("profile")),
                null,
                Boolean.parseBoolean(settings.getOrDefault("sync", "true")));
    }

    private static void serve(Runnable close, Runnable announce) {
        Runtime.getRuntime().addShutdownHook(new Thread(close, "stop"));
        announce.run();
        new Semaphore(0).acquireUninterruptibly();
    }
}
