package io.tidewater.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Deals out the CPUs that this process may use. Processes share CPUs once all have been dealt. */
public final class Cores {
    private static final Path STATUS = Path.of("/proc/self/status");
    private static final String ALLOWED = "Cpus_allowed_list:";

    private final List<Integer> allowed;
    private int dealt;

    Cores(List<Integer> allowed) {
        this.allowed = allowed;
    }

    /** Where the system does not list CPUs, there are none to deal, and nothing is pinned. */
    public static Cores ofThisProcess() {
        try {
            List<String> status = Files.exists(STATUS) ? Files.readAllLines(STATUS) : List.of();
            return new Cores(status.stream()
                    .filter(line -> line.startsWith(ALLOWED))
                    .flatMap(line -> parse(line.substring(ALLOWED.length())).stream())
                    .toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads a list such as {@code 0-3,8}. */
    static List<Integer> parse(String list) {
        return Arrays.stream(list.strip().split(","))
                .map(range -> range.split("-"))
                .flatMapToInt(ends ->
                        IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
                .boxed()
                .toList();
    }

    List<Integer> take(int count) {
        int first = dealt;
        dealt += count;
        return IntStream.range(first, first + Math.min(count, allowed.size()))
                .mapToObj(index -> allowed.get(index % allowed.size()))
                .toList();
    }

    /** Those that have not been dealt. */
    public List<Integer> spare() {
        return allowed.subList(Math.min(dealt, allowed.size()), allowed.size());
    }

    /** Confines every thread of this process, and the processes that it starts from now on unless they are pinned. */
    public static void confineThisProcess(List<Integer> cpus) throws IOException {
        String pid = Long.toString(ProcessHandle.current().pid());
        Process taskset = new ProcessBuilder("taskset", "-apc", pinTo(cpus).getLast(), pid)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        if (taskset.onExit().join().exitValue() != 0) {
            throw new IOException("taskset cannot confine this process to the CPUs " + cpus);
        }
    }

    /** What goes before a command to confine it to these CPUs. */
    static List<String> pinTo(List<Integer> cpus) {
        return cpus.isEmpty()
                ? List.of()
                : List.of("taskset", "-c", cpus.stream().map(String::valueOf).collect(Collectors.joining(",")));
    }
}
