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
    /** What has happened to the file since it got its name, or since the watch began. */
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
    private static final int IN_MOVED_TO = 0x80;
    private static final int IN_CREATE = 0x100;
    private static final int IN_Q_OVERFLOW = 0x4000;
    private static final int IN_EXCL_UNLINK = 0x4000000;
    private static final int WRITES = IN_MODIFY | IN_CLOSE_WRITE;
    private static final int NEW_FILES = IN_MOVED_TO | IN_CREATE;

    /** An event is its watch, its kind, a cookie and a length, as ints. In a folder, a name of that length follows. */
    private static final int EVENT_BYTES = 16;

    private final Path file;

    /** Negative if the system has no inotify, or none to spare. */
    private final int queue;

    /** It follows links and mounts, but begins only once the file has been seen. */
    private final Watch ofFile = new Watch();

    /** It also sees the first writes to a new file of that name. */
    private final Watch ofFolder = new Watch();

    FileWrites(Path file) {
        this.file = file.toAbsolutePath();
        queue = CLibrary.has("inotify_init1") ? call("inotify_init1", NONBLOCK_AND_CLOEXEC) : -1;
        var _ = state();
    }

    State state() {
        if (queue < 0) {
            return State.UNTOUCHED;
        }
        try (Arena arena = Arena.ofConfined()) {
            ofFile.renew(arena.allocateFrom(file.toString()), WRITES);
            ofFolder.renew(arena.allocateFrom(String.valueOf(file.getParent())), WRITES | NEW_FILES | IN_EXCL_UNLINK);
            MemorySegment events = arena.allocate(256 * EVENT_BYTES, EVENT_BYTES);
            int length;
            while ((length = call("read", queue, events, events.byteSize())) > 0) {
                for (int at = 0; at < length; at += EVENT_BYTES + events.get(JAVA_INT, at + 3 * Integer.BYTES)) {
                    follow(events.asSlice(at));
                }
            }
        }
        return ofFile.state == State.BEING_WRITTEN || ofFolder.state == State.UNTOUCHED ? ofFile.state : ofFolder.state;
    }

    private void follow(MemorySegment event) {
        int watch = event.getAtIndex(JAVA_INT, 0);
        int kind = event.getAtIndex(JAVA_INT, 1);
        boolean hasName = event.getAtIndex(JAVA_INT, 3) > 0;
        if ((kind & IN_Q_OVERFLOW) != 0) {
            // Events were dropped, and waiting for a close that was among them would hold up a revocation for ever.
            ofFile.state = State.OVERWRITTEN;
            ofFolder.state = State.OVERWRITTEN;
        } else if (watch == ofFile.number) {
            ofFile.follow(kind);
        } else if (watch == ofFolder.number
                && hasName
                && event.getString(EVENT_BYTES).equals(String.valueOf(file.getFileName()))) {
            ofFolder.follow(kind);
        }
    }

    /** One inotify watch, and what its events have shown of the file. */
    private final class Watch {
        private int number = -1;
        private State state = State.UNTOUCHED;

        /** The number changes when the path has passed to another file or folder. */
        void renew(MemorySegment path, int kinds) {
            int current = call("inotify_add_watch", queue, path, kinds);
            if (current != number) {
                var _ = call("inotify_rm_watch", queue, number);
                number = current;
                state = State.UNTOUCHED;
            }
        }

        void follow(int kind) {
            if ((kind & NEW_FILES) != 0) {
                state = State.UNTOUCHED;
            } else if ((kind & IN_MODIFY) != 0) {
                state = State.BEING_WRITTEN;
            } else if ((kind & IN_CLOSE_WRITE) != 0 && state == State.BEING_WRITTEN) {
                state = State.OVERWRITTEN;
            }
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
