package io.tidewater.client;

import static io.tidewater.client.ShutdownHooksTest.ROW;
import static io.tidewater.client.ShutdownHooksTest.connect;
import static io.tidewater.client.ShutdownHooksTest.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.wire.Reply;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JVM only prints what a shutdown hook throws. */
@Timeout(120)
class ThrowingHooksTest {
    @ParameterizedTest
    @ValueSource(strings = {"append", "another thread", "suppressed"})
    void aFailureThatEndsAHookFailsTheJvm(String waitedFor) throws Exception {
        assertThat(run(Job.class, waitedFor)).contains("tidewater: rows of").endsWith("exit 1");
    }

    static final class Job {
        private Job() {}

        public static void main(String[] arguments) {
            Tidewater client = connect(
                    Duration.ofSeconds(60),
                    append -> CompletableFuture.completedFuture(Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced")));
            TableWriter writer = client.stream("web.clicks", "job");
            Runnable append = () -> writer.append(ROW);
            Runnable hook = switch (arguments[0]) {
                case "another thread" ->
                    () -> CompletableFuture.runAsync(append, task -> new Thread(task).start())
                            .join();
                case "suppressed" ->
                    () -> {
                        var own = new IllegalStateException("the hook's own");
                        own.addSuppressed(catchThrowable(append::run));
                        throw own;
                    };
                default -> append;
            };
            Runtime.getRuntime().addShutdownHook(new Thread(hook));
        }
    }
}
