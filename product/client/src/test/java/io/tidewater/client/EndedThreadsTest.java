package io.tidewater.client;

import static io.tidewater.client.ShutdownHooksTest.ROW;
import static io.tidewater.client.ShutdownHooksTest.connect;
import static io.tidewater.client.ShutdownHooksTest.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Reply;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The JVM only prints an error that ends a thread. */
@Timeout(120)
class EndedThreadsTest {
    private final Tidewater client = connect(
            Duration.ofSeconds(100),
            append -> CompletableFuture.completedFuture(Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced")));
    private final TableWriter writer = client.stream("web.clicks", "job");

    @Test
    void aFailureThatOnlyEndsThreadsIsReported() throws Exception {
        inThread(this::work);
        inThread(writer::flush);

        assertThatThrownBy(client::close).hasMessageContainingAll("may not be stored", "fenced");
    }

    @Test
    void soIsOneThatAFinallyBlockReplaces() throws Exception {
        inThread(() -> {
            try {
                writer.append(ROW).join();
            } finally {
                writer.close();
            }
        });

        assertThatThrownBy(client::close).hasMessageContainingAll("may not be stored", "fenced");
    }

    @ParameterizedTest
    @ValueSource(strings = {"catches", "catches later", "has a handler", "abandons", "resumes", "has replaced it"})
    void unlessTheJob(String does) throws Exception {
        if (does.equals("has replaced it")) {
            resume();
        }
        inThread(() -> {
            switch (does) {
                case "catches" -> {
                    assertThatThrownBy(this::work);
                    throw new IllegalStateException("another error");
                }
                case "has a handler" -> Thread.currentThread().setUncaughtExceptionHandler((thread, thrown) -> {});
                default -> {}
            }
            work();
        });
        switch (does) {
            case "catches later" -> assertThatThrownBy(writer::flush).hasMessageContaining("fenced");
            case "abandons" -> writer.async().abandon();
            case "resumes" -> resume();
            default -> {}
        }

        assertThatCode(client::close).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"thread", "common pool", "reader of a future", "late daemon"})
    void itFailsTheJvmToo(String worker) throws Exception {
        assertThat(run(Job.class, worker))
                .contains("Exception in thread", "may not be stored")
                .endsWith("exit 1");
    }

    /** A future may have passed the error to any thread, which may still be dying. */
    @Test
    void theExitLingersThoughTheWorkerHasGone() throws Exception {
        String said = run(Job.class, "catcher");

        assertThat(said).endsWith("exit 0");
        long ended = Long.parseLong(said.replaceAll("(?s).*ended at (\\d+).*", "$1"));
        assertThat(System.currentTimeMillis() - ended).isGreaterThan(900);
    }

    @Test
    @ExpectedToFail(value = "N795: the exit waits only a second for a thread", withExceptions = AssertionError.class)
    void aThreadThatIsSlowToDieFailsTheJvmToo() throws Exception {
        assertThat(run(Job.class, "slow reader of a future")).endsWith("exit 1");
    }

    /** A job that opens the stream for each piece of work has not learnt what the last one lost. */
    @Test
    void openingTheStreamAgainIsNotResumingIt() throws Exception {
        inThread(this::work);
        client.stream("web.clicks", "job");

        assertThatThrownBy(client::close).hasMessageContainingAll("may not be stored", "fenced");
    }

    /** A parallel stream passes on one error of many, and does not wait for the others. */
    @Test
    void whatAForkJoinPoolDiscardsIsNotHeard() throws Exception {
        inPool(this::work);
        inThread(writer::flush);
        inPool(writer::flush);

        assertThatThrownBy(client::close).hasMessageContainingAll("may not be stored", "fenced");
    }

    @Test
    void butItsTasksMayCatchAFailureThatEndsNoThread() {
        inPool(() -> assertThatThrownBy(this::work));

        assertThatCode(client::close).doesNotThrowAnyException();
    }

    @Test
    @ExpectedToFail(
            value = "N726: an error in the job's own future counts as heard",
            withExceptions = AssertionError.class)
    void aFailureOfTwoWorkersIsReportedThoughOneErrorIsDiscarded() throws Exception {
        inThread(() -> {
            workApart().exceptionally(discarded -> null).join();
            CompletableFuture.runAsync(writer::flush, task -> new Thread(task).start())
                    .join();
        });

        assertThatThrownBy(client::close).hasMessageContainingAll("may not be stored", "fenced");
    }

    private void work() {
        try (writer) {
            writer.append(ROW).join();
        }
    }

    private CompletableFuture<Void> workApart() {
        return CompletableFuture.runAsync(this::work, task -> new Thread(task).start());
    }

    private void resume() {
        assertThat(client.stream("web.clicks", "job").cursor()).isNull();
    }

    private static void inThread(Runnable task) throws InterruptedException {
        var thread = new Thread(task);
        thread.start();
        thread.join();
    }

    /** Joining the task might run it on this thread. */
    private static void inPool(Runnable task) {
        var pool = new ForkJoinPool(1);
        var done = new CompletableFuture<Void>();
        pool.submit(() -> {
            try {
                task.run();
            } finally {
                done.complete(null);
            }
        });
        done.join();
        pool.shutdown();
    }

    static final class Job {
        private Job() {}

        public static void main(String[] arguments) throws InterruptedException {
            var job = new EndedThreadsTest();
            if (arguments[0].equals("thread")) {
                inThread(job::work);
                return;
            }
            if (arguments[0].equals("reader of a future")) {
                inThread(() -> job.workApart().join());
                return;
            }
            if (arguments[0].equals("catcher")) {
                inThread(() -> assertThatThrownBy(job::work));
                System.out.println("ended at " + System.currentTimeMillis());
                return;
            }
            var begun = new CountDownLatch(1);
            if (arguments[0].equals("slow reader of a future")) {
                var daemon = new Thread(() -> {
                    try {
                        job.workApart().join();
                    } finally {
                        begun.countDown();
                        // The JVM does not wait for a daemon, so it always ends first.
                        new CompletableFuture<Void>().join();
                    }
                });
                daemon.setDaemon(true);
                daemon.start();
                begun.await();
                return;
            }
            if (arguments[0].equals("late daemon")) {
                var daemon = new Thread(() -> dieOnceAwaited(job, begun));
                daemon.setDaemon(true);
                daemon.start();
                begun.await();
                return;
            }
            ForkJoinPool.commonPool().execute(() -> {
                begun.countDown();
                job.work();
            });
            begun.await();
            ForkJoinPool.commonPool().awaitQuiescence(100, TimeUnit.SECONDS);
        }

        /** Calls its handler as the JVM would, once the exit waits for it. Its monitor keeps that wait from timing out. */
        private static void dieOnceAwaited(EndedThreadsTest job, CountDownLatch countedAsDone) {
            Thread self = Thread.currentThread();
            try {
                job.work();
            } catch (RuntimeException thrown) {
                synchronized (self) {
                    countedAsDone.countDown();
                    while (Stream.of(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false))
                            .noneMatch(other -> other.getThreadName().equals("tidewater-exit")
                                    && other.getLockOwnerId() == self.getId())) {
                        LockSupport.parkNanos(10_000_000);
                    }
                    self.getUncaughtExceptionHandler().uncaughtException(self, thrown);
                }
            }
        }
    }
}
