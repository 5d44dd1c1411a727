package io.tidewater.client.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class JvmEndTest {
    @Test
    void whatOneHookAppendsWhileAnothersFileIsLetThroughIsChecked() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String path = System.getProperty("java.class.path");
        // Without the management module the JVM cannot be held at a hook, so the file waits for checks.
        Process job = new ProcessBuilder(java, "--limit-modules", "java.base", "-cp", path, TwoHooks.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(job.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("checked " + TwoHooks.LAST);
        assertThat(job.waitFor()).isZero();
    }

    /** One hook waits to add a file. The other appends just after each check has begun, until the file's turn comes. */
    static final class TwoHooks {
        static final int LAST = JvmEnd.CHECKS_BEFORE_A_FILE + 1;

        private final AtomicInteger appended = new AtomicInteger(1);
        private final CompletableFuture<Boolean> held = new CompletableFuture<>();
        private final Thread appending = new Thread(this::append);
        private volatile int seen;
        private volatile int returned;
        private volatile int checked;
        private final JvmEnd end = new JvmEnd(() -> {}, this::needsCheck, this::check);

        public static void main(String[] arguments) {
            var job = new TwoHooks();
            Runtime.getRuntime().addShutdownHook(job.appending);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                job.held.join();
                Path.of(UUID.randomUUID().toString()).toFile().deleteOnExit();
            }));
        }

        private void append() {
            while (appended.get() < LAST) {
                while (seen < appended.get()) {
                    Thread.onSpinWait();
                }
                appended.incrementAndGet();
                end.noteChange(() -> false);
                returned = appended.get();
            }
        }

        /** Only the keeper of the gate asks under that lock. */
        private boolean needsCheck() {
            if (Thread.holdsLock(end)) {
                held.complete(true);
            }
            return checked < appended.get();
        }

        private void check() {
            int covered = appended.get();
            seen = covered;
            while (covered < LAST - 1 && returned <= covered) {
                Thread.onSpinWait();
            }
            while (covered == LAST - 1 && (appended.get() < LAST || appending.getState() == Thread.State.RUNNABLE)) {
                Thread.onSpinWait();
            }
            checked = covered;
            System.out.println("checked " + covered);
        }
    }
}
