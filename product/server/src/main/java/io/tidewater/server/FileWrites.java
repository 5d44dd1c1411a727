package io.tidewater.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidewater.server.threads.CLibrary;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Asks Linux whether a program is still writing a file, which the file's text cannot show. It calls inotify itself, because
 * Java's {@code WatchService} does not report that a writer has closed a file. On other systems, and for writes from another
 * machine, every file looks {@link State#UNTOUCHED}. Not thread-safe.
 */
final class FileWrites implements AutoCloseable {
    /** What has happened to the file since it was put under its name, or since the watch began. */
    enum State {
        UNTOUCHED,
        /** A program has written to it and has not closed it. */
        BEING_WRITTEN,
        /** A program has written to it, and has closed it or died. */
        OVERWRITTEN
    }

    private static final int NONBLOCK_AND_CLOEXEC = 0x800 | 0x80000;
    private static final int IN_MODIFY = 0x2;
    private static final int IN_CLOSE_WRITE = 0x8;

    /** An event is four ints, of which the first two are its watch and its kind. A file's events carry no name. */
    private static final int EVENT_BYTES = 16;

    private final Path file;

    /** Negative if the system has no inotify, or none to spare. */
    private final int queue;

    private int watch = -1;
    private State state = State.UNTOUCHED;

    FileWrites(Path file) {
        this.file = file;
        queue = CLibrary.has("inotify_init1") ? call("inotify_init1", NONBLOCK_AND_CLOEXEC) : -1;
        var _ = state();
    }

    State state() {
        if (queue < 0) {
            return state;
        }
        try (Arena arena = Arena.ofConfined()) {
            // The number of the watch changes when the name has passed to another file.
            int current =
                    call("inotify_add_watch", queue, arena.allocateFrom(file.toString()), IN_MODIFY | IN_CLOSE_WRITE);
            if (current != watch) {
                var _ = call("inotify_rm_watch", queue, watch);
                watch = current;
                state = State.UNTOUCHED;
            }
            MemorySegment events = arena.allocate(256 * EVENT_BYTES, EVENT_BYTES);
            int length;
            while ((length = call("read", queue, events, events.byteSize())) > 0) {
                for (int at = 0; at < length; at += EVENT_BYTES) {
                    if (events.get(JAVA_INT, at) == watch) {
                        follow(events.get(JAVA_INT, at + Integer.BYTES));
                    }
                }
            }
        }
        return state;
    }

    private void follow(int event) {
        if ((event & IN_MODIFY) != 0) {
            state = State.BEING_WRITTEN;
        } else if ((event & IN_CLOSE_WRITE) != 0 && state == State.BEING_WRITTEN) {
            state = State.OVERWRITTEN;
        }
    }

    @Override
    public void close() {
        if (queue >= 0) {
            var _ = call("close", queue);
        }
    }

    private static int call(String function, Object... arguments) {
        MemoryLayout[] layouts = Arrays.stream(arguments)
                .map(argument -> switch (argument) {
                    case Integer _ -> JAVA_INT;
                    case Long _ -> JAVA_LONG;
                    default -> ADDRESS;
                })
                .toArray(MemoryLayout[]::new);
        try {
            return (int) CLibrary.function(function, FunctionDescriptor.of(JAVA_INT, layouts))
                    .invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call " + function, e);
        }
    }
}
