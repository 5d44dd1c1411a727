package io.tidewater.client;

import static io.tidewater.client.ShutdownHooksTest.NODE;
import static io.tidewater.client.ShutdownHooksTest.ROW;
import static io.tidewater.client.ShutdownHooksTest.TABLE;
import static io.tidewater.client.ShutdownHooksTest.connect;
import static io.tidewater.client.ShutdownHooksTest.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.stream.StreamWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Only settling a lost batch lets the JVM exit with 0. Each case has a stream of its own name, so that one JVM runs them all. */
@Timeout(120)
class UnsettledLossesTest {
    @SuppressWarnings("ImmutableEnumChecker")
    enum Case {
        NEVER_LOOKS(false, Job::append),
        CATCHES_THE_ERROR(false, Job::lose),
        LEAVES_IT_IN_ITS_OWN_FUTURE(
                false, job -> new FutureTask<>(() -> job.fenced().join()).run()),
        LETS_IT_END_A_THREAD(false, job -> inThread(() -> job.fenced().join())),
        APPENDS_TO_A_CLOSED_WRITER(false, job -> {
            job.writer.close();
            new FutureTask<>(job::append).run();
        }),
        DOES_SO_IN_A_STAGE(false, job -> {
            job.writer.close();
            CompletableFuture.runAsync(job::append)
                    .exceptionally(discarded -> null)
                    .join();
        }),
        CLOSES_THE_WRITER_IN_A_THREAD_THAT_DIES(
                false,
                job -> inThread(() -> {
                    try (TableWriter closing = job.writer) {
                        job.fence();
                        closing.append(ROW).join();
                    }
                })),
        ONLY_REOPENS(false, job -> job.lose().open()),
        READS_THE_OLD_CURSOR(false, job -> job.lose().writer.cursor()),
        READS_ANOTHER_STREAMS_CURSOR(
                false, job -> job.lose().client.stream("web.clicks", "other").cursor()),
        READS_THE_CURSOR_AFTER_APPENDING(false, job -> {
            TableWriter next = job.lose().open();
            next.append(ROW);
            next.cursor();
            next.async().abandon();
        }),
        APPENDS_AFTER_A_RIVAL_HAS_RESUMED(false, job -> {
            job.open().cursor();
            job.lose();
        }),
        APPENDS_AGAIN_AFTER_RESUMING(false, job -> {
            job.lose().open().cursor();
            assertThat(catchThrowable(job::append)).isNotNull();
        }),
        BRINGS_A_COLUMN_TO_A_DROPPED_TABLE(false, job -> {
            var dropped = new TidewaterException(ErrorCode.NO_SUCH_TABLE, "dropped");
            assertThat(catchThrowable(() -> job.writer
                            .async()
                            .append(List.of(Map.of("new", 1)), null, job.writer.schema(), columns -> {
                                throw dropped;
                            })))
                    .hasMessage("dropped");
        }),
        RESUMES_A_NAMESAKE_AT_ANOTHER_ADDRESS(
                false, job -> job.lose().openInNewTable("http://127.0.0.1:2").cursor()),
        RESUMES_IN_A_NEW_TABLE(true, job -> job.lose().openInNewTable(NODE).cursor()),
        ABANDONS_AND_CLOSES(true, job -> {
            job.lose().writer.abandon();
            job.writer.close();
        }),
        ABANDONS(true, job -> job.lose().writer.abandon()),
        ABANDONS_FIRST(true, job -> {
            job.writer.abandon();
            assertThat(catchThrowable(job::append)).isNotNull();
        }),
        READS_THE_CURSOR(true, job -> job.lose().open().cursor()),
        READS_THE_OFFSET_IN_ANOTHER_CLIENT(true, job -> new Job(job.lose().name).writer.nextOffset()),
        RESUMES_WHILE_THE_BATCH_IS_UNDER_WAY(true, job -> {
            job.append();
            job.open().cursor();
        });

        final boolean settles;
        final Consumer<Job> story;

        Case(boolean settles, Consumer<Job> story) {
            this.settles = settles;
            this.story = story;
        }
    }

    @Test
    void everyLossThatIsNotSettledIsNamedAndFailsTheJvm() throws Exception {
        String said = run(Job.class, "false");

        for (Case each : Case.values()) {
            assertThat(said.contains("rows of stream \"" + each + "\""))
                    .as("%s in %s", each, said)
                    .isEqualTo(!each.settles);
        }
        assertThat(said).contains("abandon()").endsWith("exit 1");
    }

    @Test
    void aJobThatSettlesItsLossesExitsWithZero() throws Exception {
        assertThat(run(Job.class, "true")).doesNotContain("may not be stored").endsWith("exit 0");
    }

    private static void inThread(Runnable task) {
        var thread = new Thread(task);
        thread.start();
        assertThat(catchThrowable(thread::join)).isNull();
    }

    /** Its node fences every batch, once the story asks for that or has ended. */
    static final class Job {
        final CompletableFuture<Reply> answer = new CompletableFuture<>();
        final Tidewater client = connect(Duration.ofSeconds(100), append -> answer);
        final String name;
        final TableWriter writer;

        Job(String name) {
            this.name = name;
            this.writer = open();
        }

        TableWriter open() {
            return client.stream("web.clicks", name);
        }

        StreamWriter openInNewTable(String url) {
            var table = new TableDefinition(TABLE.name(), "t2", 1, TABLE.schemas(), List.of());
            return connect(url, Duration.ofSeconds(100), append -> answer)
                    .async()
                    .streams()
                    .open(table, name, StreamOptions.defaults())
                    .join();
        }

        CompletableFuture<Long> append() {
            return writer.append(ROW);
        }

        CompletableFuture<Long> fenced() {
            fence();
            return append();
        }

        Job lose() {
            assertThat(catchThrowable(fenced()::join)).hasMessageContaining("fenced");
            return this;
        }

        void fence() {
            answer.complete(Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced"));
        }

        public static void main(String[] arguments) {
            Stream.of(Case.values())
                    .filter(each -> each.settles || arguments[0].equals("false"))
                    .forEach(each -> {
                        var job = new Job(each.name());
                        each.story.accept(job);
                        job.fence();
                    });
        }
    }
}
