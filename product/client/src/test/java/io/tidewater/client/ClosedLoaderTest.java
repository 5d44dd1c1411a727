package io.tidewater.client;

import static io.tidewater.client.ShutdownHooksTest.ROW;
import static io.tidewater.client.ShutdownHooksTest.connect;
import static io.tidewater.client.ShutdownHooksTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.TidewaterException;
import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A runner of jobs may close the client's class loader before the JVM ends. */
@Timeout(120)
class ClosedLoaderTest {
    private static final int HOOKS = 10;
    private static final String HOOK_ENDED = "a hook has ended\n";

    @Test
    void rowsThatAreNotStoredFailTheJvm() throws Exception {
        assertThat(run(Runner.class, "appends")).contains("may not be stored").endsWith("exit 1");
    }

    @Test
    void twoCopiesOfTheClientDoNotHoldEachOtherUp() throws Exception {
        assertThat(run(Runner.class, "twice")).contains("may not be stored").endsWith("exit 1");
    }

    @Test
    void aClientThatWroteNothingLeavesTheHooksAlone() throws Exception {
        assertThat(run(Runner.class, "idle")).contains(HOOK_ENDED.repeat(HOOKS)).endsWith("exit 0");
    }

    @Test
    void noThreadKeepsTheLoaderOnceTheLastClientIsClosed() throws Exception {
        assertThat(run(ClosingJob.class, ""))
                .contains("was closed")
                .doesNotContain("still runs")
                .endsWith("exit 0");
    }

    /** A closed client must still answer after its thread has ended, and a new one must work. */
    static final class ClosingJob {
        private ClosingJob() {}

        public static void main(String[] arguments) throws InterruptedException {
            Tidewater closed = useAndClose();
            try {
                closed.stream("web.clicks", "job");
            } catch (TidewaterException refused) {
                System.out.println(refused.getMessage());
            }
            useAndClose();
        }

        private static Tidewater useAndClose() throws InterruptedException {
            Tidewater client = connect(Duration.ofSeconds(100), append -> new CompletableFuture<>());
            try (client) {
                client.stream("web.clicks", "job").close();
            }
            for (Thread thread : Thread.getAllStackTraces().keySet()) {
                if (thread.getName().startsWith("tidewater-client")) {
                    thread.join(3000);
                    System.out.println(thread.getName() + (thread.isAlive() ? " still runs" : " has ended"));
                }
            }
            return client;
        }
    }

    static final class Runner {
        private Runner() {}

        public static void main(String[] arguments) throws Exception {
            var jars = new ArrayList<URL>();
            for (String jar : System.getProperty("java.class.path").split(Pattern.quote(File.pathSeparator), -1)) {
                jars.add(Path.of(jar).toUri().toURL());
            }
            for (int copies = arguments[0].equals("twice") ? 2 : 1; copies > 0; copies--) {
                try (var loader = new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
                    var main = loader.loadClass(Job.class.getName()).getMethod("main", String[].class);
                    main.setAccessible(true);
                    main.invoke(null, (Object) arguments);
                }
            }
            for (int i = 0; i < HOOKS; i++) {
                Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                    new CompletableFuture<Boolean>()
                            .completeOnTimeout(true, 2, TimeUnit.SECONDS)
                            .join();
                    System.out.print(HOOK_ENDED);
                }));
            }
        }
    }

    static final class Job {
        private Job() {}

        public static void main(String[] arguments) {
            Tidewater client = connect(Duration.ofSeconds(3), append -> new CompletableFuture<>());
            if (!arguments[0].equals("idle")) {
                client.stream("web.clicks", "job").append(ROW);
            }
        }
    }
}
