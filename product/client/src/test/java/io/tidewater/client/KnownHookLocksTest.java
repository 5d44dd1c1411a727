package io.tidewater.client;

import static io.tidewater.client.ShutdownHooksTest.ROW;
import static io.tidewater.client.ShutdownHooksTest.connect;
import static io.tidewater.client.ShutdownHooksTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One shutdown hook appends under a lock, while another adds a temporary file. */
@Timeout(120)
class KnownHookLocksTest {
    @Test
    @ExpectedToFail(
            value = "the append waits for the check, which waits for the stage, which waits for the lock",
            withExceptions = AssertionError.class)
    void aHookMayAppendUnderALockThatItsStagesTake() throws Exception {
        assertThat(run(LockingJob.class, "shared")).contains("all stored").endsWith("exit 0");
    }

    @Test
    void orUnderOneThatTheyDoNot() throws Exception {
        assertThat(run(LockingJob.class, "apart")).contains("all stored").endsWith("exit 0");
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

        private LockingJob(boolean shared) {
            stagesLock = shared ? lock : new Object();
            patience = Duration.ofSeconds(shared ? 3 : 100);
        }

        public static void main(String[] arguments) {
            var job = new LockingJob(arguments[0].equals("shared"));
            Runtime.getRuntime().addShutdownHook(new Thread(job::appendUntilTheFileIsAdded));
            Runtime.getRuntime().addShutdownHook(new Thread(job::addFile));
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
