package io.tidewater.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import java.util.stream.Collectors;

/** Stops and continues processes through one standing shell, since starting one for each signal takes milliseconds. */
public final class Signals implements AutoCloseable {
    private final Process shell;

    public Signals() {
        try {
            shell = new ProcessBuilder("sh").redirectError(Redirect.DISCARD).start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void pause(List<Member> members) {
        send("STOP", members);
    }

    public void resume(List<Member> members) {
        send("CONT", members);
    }

    /** Returns once every signal has been sent. */
    @Override
    public void close() {
        write("exit");
        shell.onExit().join();
    }

    private void send(String signal, List<Member> members) {
        String pids = members.stream()
                .flatMapToLong(member -> member.pid().stream())
                .mapToObj(Long::toString)
                .collect(Collectors.joining(" "));
        if (!pids.isEmpty()) {
            write("kill -" + signal + " " + pids);
        }
    }

    private void write(String command) {
        try {
            shell.getOutputStream().write((command + "\n").getBytes(US_ASCII));
            shell.getOutputStream().flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
