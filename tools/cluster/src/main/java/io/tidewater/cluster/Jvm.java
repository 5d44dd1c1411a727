package io.tidewater.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Command lines that start another JVM. */
public final class Jvm {
    private Jvm() {}

    /** The command that runs {@code mainClass} with Tidewater's usual flags and then {@code flags}. */
    public static List<String> command(List<String> flags, String mainClass, List<String> arguments) {
        return command(flagsIn("jvm.options"), flags, classPath(), mainClass, arguments);
    }

    /**
     * The same for a node, with a node's flags and ahead-of-time cache.
     *
     * @param build a built checkout or unpacked tarball; absent for this one, whose launcher says where its cache is
     */
    static List<String> nodeCommand(
            @Nullable Path build, List<String> flags, String mainClass, List<String> arguments) {
        if (build == null) {
            var own = new ArrayList<>(nodeFlags());
            Optional.ofNullable(System.getProperty("tidewater.nodeCache"))
                    .ifPresent(cache -> own.add("-XX:AOTCache=" + cache));
            own.addAll(flags);
            // The bench has more on its class path than a node does.
            String classPath = System.getProperty("tidewater.nodeClassPath", classPath());
            return command(flagsIn("jvm.options"), own, classPath, mainClass, arguments);
        }
        Path lib = Stream.of("target/lib", "lib")
                .map(build.toAbsolutePath().normalize()::resolve)
                .filter(dir -> Files.exists(dir.resolve("tidewater.jar")))
                .findFirst()
                .orElseThrow(() -> new TidewaterException(
                        ErrorCode.BAD_REQUEST, build + " is neither a built checkout nor an unpacked tarball"));
        List<String> usual = List.of(
                "@" + lib.resolve("jvm.options"),
                "@" + lib.resolve("node.options"),
                "-XX:AOTCache=" + lib.resolve("node.aot"));
        return command(usual, flags, lib.resolve("tidewater.jar").toString(), mainClass, arguments);
    }

    private static List<String> command(
            List<String> usual, List<String> flags, String classPath, String mainClass, List<String> arguments) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        return Stream.of(List.of(java), usual, flags, List.of("-cp", classPath, mainClass), arguments)
                .flatMap(List::stream)
                .toList();
    }

    /** Absolute, because the child may run in another directory. */
    private static String classPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }

    /** The flags that keep a JVM steady through sudden changes of load. */
    public static List<String> nodeFlags() {
        return flagsIn("node.options");
    }

    private static List<String> flagsIn(String resource) {
        try (InputStream file = requireNonNull(Jvm.class.getResourceAsStream(resource))) {
            return new String(file.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
