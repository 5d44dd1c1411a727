package io.tidewater.client;

import static io.tidewater.client.ShutdownHooksTest.ROW;
import static io.tidewater.client.ShutdownHooksTest.connect;
import static io.tidewater.client.ShutdownHooksTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shutdown hooks that hold a lock which a future's stage takes, while a temporary file is added. */
@Timeout(120)
class HookLocksTest {
    @ParameterizedTest
    @ValueSource(strings = {"shared", "apart", "virtual apart", "delegated shared"})
    void aHookMayAppendUnderALock(String kind) throws Exception {
        assertThat(run(LockingJob.class, kind)).contains("all stored").endsWith("exit 0");
    }

    @Test
    void orAddAFileUnderOneAndItsBatchesAreStillChecked() throws Exception {
        assertThat(run(FilingJob.class, ""))
                .contains("the file is added", "may not be stored: fenced")
                .endsWith("exit 1");
    }

    /** Its hook ends as soon as the file is added. The second batch is refused once the first one's stage has run. */
    static final class FilingJob {
        private FilingJob() {}

        public static void main(String[] arguments) {
            Runtime.getRuntime().addShutdownHook(new Thread(FilingJob::appendAndAddFile));
        }

        private static void appendAndAddFile() {
            var lock = new Object();
            var first = new CompletableFuture<Reply>();
            var second = new CompletableFuture<Reply>();
            TableWriter writer =
                    connect(Duration.ofSeconds(60), append -> append.offset() == 0 ? first : second).stream(
                            "web.clicks", "job");
            synchronized (lock) {
                writer.append(ROW).thenRun(() -> {
                    synchronized (lock) {
                        second.complete(Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced"));
                    }
                });
                writer.append(ROW);
                first.complete(new Reply.Appended(1));
                Path.of(UUID.randomUUID().toString()).toFile().deleteOnExit();
                System.out.println("the file is added");
            }
        }
    }

    /**
     * It appends in pairs. A pair is answered only under the lock, just before the next is appended, and its first batch has a
     * stage. So whenever a check begins, it meets an append before it can end.
     */
    static final class LockingJob {
        private final Object lock = new Object();
        private final Object stagesLock;
        private final Duration patience;
        private final Map<Long, CompletableFuture<Boolean>> sent = new ConcurrentHashMap<>();
        private final Map<Long, CompletableFuture<Boolean>> answered = new ConcurrentHashMap<>();
        private final CompletableFuture<Boolean> begun = new CompletableFuture<>();
        private volatile boolean fileAdded;
        private int stages;

        private LockingJob(String kind) {
            stagesLock = kind.endsWith("shared") ? lock : new Object();
            patience = Duration.ofSeconds(kind.equals("virtual shared") ? 3 : 60);
        }

        public static void main(String[] arguments) throws ReflectiveOperationException {
            var job = new LockingJob(arguments[0]);
            ThreadFactory threads = arguments[0].startsWith("virtual") ? virtualThreads() : Thread::new;
            Runtime.getRuntime().addShutdownHook(threads.newThread(job::appendUntilTheFileIsAdded));
            ThreadFactory virtual = virtualThreads();
            Runnable delegated = () -> CompletableFuture.runAsync(
                            job::addFile, task -> virtual.newThread(task).start())
                    .join();
            Runtime.getRuntime()
                    .addShutdownHook(
                            threads.newThread(arguments[0].startsWith("delegated") ? delegated : job::addFile));
        }

        /** This module is compiled for JDK 17. */
        private static ThreadFactory virtualThreads() throws ReflectiveOperationException {
            Object builder = Thread.class.getMethod("ofVirtual").invoke(null);
            return (ThreadFactory) Class.forName("java.lang.Thread$Builder")
                    .getMethod("factory")
                    .invoke(builder);
        }

        private void addFile() {
            begun.join();
            Path.of(UUID.randomUUID().toString()).toFile().deleteOnExit();
            fileAdded = true;
        }

        /** A client that is first used in a hook knows from its first append that the JVM is ending. */
        private void appendUntilTheFileIsAdded() {
            TableWriter writer = connect(patience, this::answer).stream("web.clicks", "job");
            CompletableFuture<Long> newest = appendPair(writer);
            begun.complete(true);
            long pair = 0;
            for (; !fileAdded; pair++) {
                CompletableFuture<Long> before = newest;
                event(sent, 2 * pair + 1).join();
                synchronized (lock) {
                    event(answered, pair).complete(true);
                    newest = appendPair(writer);
                }
                before.join();
            }
            event(answered, pair).complete(true);
            newest.join();
            synchronized (stagesLock) {
                System.out.println("all stored, after " + stages + " stages");
            }
        }

        private CompletableFuture<Long> appendPair(TableWriter writer) {
            writer.append(ROW).thenRun(() -> {
                synchronized (stagesLock) {
                    stages++;
                }
            });
            return writer.append(ROW);
        }

        private CompletableFuture<Reply> answer(Call.Append append) {
            event(sent, append.offset()).complete(true);
            return event(answered, append.offset() / 2).thenApply(now -> new Reply.Appended(append.offset() + 1));
        }

        private static CompletableFuture<Boolean> event(Map<Long, CompletableFuture<Boolean>> events, long number) {
            return events.computeIfAbsent(number, absent -> new CompletableFuture<>());
        }
    }
}
