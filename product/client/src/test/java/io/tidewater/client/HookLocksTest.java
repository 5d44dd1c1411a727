package io.tidewater.client;

import static io.tidewater.client.ShutdownHooksTest.ROW;
import static io.tidewater.client.ShutdownHooksTest.connect;
import static io.tidewater.client.ShutdownHooksTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.wire.Reply;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shutdown hooks that hold a lock which a stage of an earlier batch takes. */
@Timeout(120)
class HookLocksTest {
    @ParameterizedTest
    @ValueSource(strings = {"appends", "closes"})
    void aHookMayAppendUnderThatLock(String does) throws Exception {
        assertThat(run(Job.class, does))
                .contains("stored up to 3", "the stage has run")
                .doesNotContain("may not be stored")
                .endsWith("exit 0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"writer", "client"})
    void withoutThatLockItsCloseWaitsForEarlierStages(String closes) throws Exception {
        assertThat(run(SlowStageJob.class, closes))
                .containsSubsequence("the stage has run", "the hook has closed")
                .endsWith("exit 0");
    }

    @Test
    void soDoesAFlushThatBeganUnderThatLock() throws Exception {
        assertThat(run(BriefLockJob.class, ""))
                .containsSubsequence("the stage has run", "the hook has flushed")
                .endsWith("exit 0");
    }

    /** Its hook holds the stage up for a while, and lets go before it waits. */
    static final class BriefLockJob {
        private BriefLockJob() {}

        public static void main(String[] arguments) {
            var lock = new Object();
            var held = new CompletableFuture<Boolean>();
            var flushed = new CompletableFuture<Boolean>();
            TableWriter writer = connect(
                    Duration.ofSeconds(30), append -> held.thenApply(now -> new Reply.Appended(append.offset() + 1)))
                    .stream("web.clicks", "job");
            writer.append(ROW).thenRun(() -> {
                synchronized (lock) {
                    flushed.completeOnTimeout(false, 1, TimeUnit.SECONDS).join();
                    System.out.println("the stage has run");
                }
            });
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                CompletableFuture<Long> flush;
                synchronized (lock) {
                    held.complete(true);
                    writer.append(ROW);
                    flush = writer.async().flush();
                    for (int i = 0; i < 100; i++) {
                        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
                    }
                }
                flush.join();
                System.out.println("the hook has flushed");
                flushed.complete(true);
            }));
        }
    }

    /** Its stage gives a close that does not wait a second to overtake it. */
    static final class SlowStageJob {
        private SlowStageJob() {}

        public static void main(String[] arguments) {
            var ending = new CompletableFuture<Boolean>();
            var closed = new CompletableFuture<Boolean>();
            Tidewater client = connect(
                    Duration.ofSeconds(30), append -> ending.thenApply(now -> new Reply.Appended(append.offset() + 1)));
            TableWriter writer = client.stream("web.clicks", "job");
            writer.append(ROW).thenRun(() -> {
                closed.completeOnTimeout(false, 1, TimeUnit.SECONDS).join();
                System.out.println("the stage has run");
            });
            Runnable close = arguments[0].equals("writer") ? writer::close : client::close;
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                ending.complete(true);
                writer.append(ROW);
                close.run();
                System.out.println("the hook has closed");
                closed.complete(true);
            }));
        }
    }

    /** Nothing is answered until its hook holds the lock. */
    static final class Job {
        private Job() {}

        public static void main(String[] arguments) {
            var lock = new Object();
            var held = new CompletableFuture<Boolean>();
            TableWriter writer = connect(
                    Duration.ofSeconds(30), append -> held.thenApply(now -> new Reply.Appended(append.offset() + 1)))
                    .stream("web.clicks", "job");
            writer.append(ROW).thenRun(() -> {
                synchronized (lock) {
                    System.out.println("the stage has run");
                }
            });
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                synchronized (lock) {
                    held.complete(true);
                    writer.append(ROW);
                    System.out.println("stored up to " + writer.append(ROW).join());
                    if (arguments[0].equals("closes")) {
                        writer.close();
                    }
                }
            }));
        }
    }
}
