package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.fake.FakeNodes;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.stream.StreamWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A writer that is still open when its client or its JVM ends. */
@Timeout(120)
class OpenWritersTest {
    private static final String NODE = "http://127.0.0.1:1";
    private static final TableDefinition TABLE =
            new TableDefinition(TableName.parse("web.clicks"), "t1", 1, List.of(Schema.parse("id long")), List.of());

    /** What the node does with an append. */
    enum Node {
        STORES,
        FENCES,
        IS_SILENT
    }

    private static Tidewater connect(Node node) {
        return Tidewater.builder(NODE)
                .connectTimeout(Duration.ofSeconds(node == Node.IS_SILENT ? 3 : 100))
                .wrapTransport(unused -> (address, calls) -> answer(node, calls.get(0)))
                .build();
    }

    private static CompletableFuture<List<Reply>> answer(Node node, Call<?> call) {
        if (call instanceof Call.GetRoutes) {
            return CompletableFuture.completedFuture(List.of(FakeNodes.allOn(NODE)));
        } else if (call instanceof Call.OpenStream) {
            return CompletableFuture.completedFuture(List.of(new Reply.Opened(new StreamState("job", 9, 0, null, 0))));
        } else if (node == Node.IS_SILENT) {
            return new CompletableFuture<>();
        }
        Reply reply = node == Node.STORES ? new Reply.Appended(1) : Reply.Failure.of(ErrorCode.STREAM_FENCED, "fenced");
        return CompletableFuture.supplyAsync(
                () -> {
                    System.out.println("the node answers");
                    return List.of(reply);
                },
                CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS));
    }

    private static CompletableFuture<Long> append(Tidewater client) {
        StreamWriter writer = client.await(client.async().streams().open(TABLE, "job", StreamOptions.defaults()));
        return writer.append(List.of(Map.of("id", 1)), null);
    }

    @AfterEach
    void settleLosses() {
        try (var client = connect(Node.STORES)) {
            client.await(client.async().streams().open(TABLE, "job", StreamOptions.defaults()))
                    .cursor();
        }
    }

    @Test
    void closingTheClientWaitsForTheBatches() {
        CompletableFuture<Long> acknowledged;
        try (var client = connect(Node.STORES)) {
            acknowledged = append(client);
        }

        assertThat(acknowledged).isCompletedWithValue(1L);
    }

    @Test
    void closingTheClientThrowsAFailureThatNobodySaw() {
        var client = connect(Node.FENCES);
        append(client);

        assertThatThrownBy(client::close)
                .hasFieldOrPropertyWithValue("code", ErrorCode.STREAM_FENCED)
                .hasMessageContaining("stored at least up to offset 0");
    }

    @Test
    void closingTheClientGivesUpOnASilentCluster() {
        var client = connect(Node.IS_SILENT);
        append(client);

        assertThatThrownBy(client::close).hasMessageContaining("no batch was acknowledged for 3.0 s");
    }

    @Test
    void closingTheClientDoesNotRepeatAFailureThatWasThrown() {
        try (var client = connect(Node.FENCES)) {
            assertThatThrownBy(append(client)::join).hasMessageContaining("fenced");
        }
    }

    @Test
    void aCallbackThatThrowsHasHandledNothing() {
        var client = connect(Node.FENCES);
        var called = append(client).whenComplete((offset, thrown) -> {
            throw new IllegalStateException("there is no offset to commit");
        });
        assertThatThrownBy(CompletableFuture.allOf(called)::join).hasMessageContaining("fenced");

        assertThatThrownBy(client::close).hasFieldOrPropertyWithValue("code", ErrorCode.STREAM_FENCED);
    }

    @Test
    void aCursorThatIsNotUnicodeIsRefusedBeforeItCanFailTheWriter() {
        try (var client = connect(Node.STORES)) {
            StreamWriter writer = client.await(client.async().streams().open(TABLE, "job", StreamOptions.defaults()));

            assertThatThrownBy(() -> writer.saveCursor("half \ud83d"))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST);
            assertThat(writer.append(List.of(Map.of("id", 1)), "whole").join()).isEqualTo(1);
        }
    }

    @Test
    void theJvmWaitsForTheBatches() throws Exception {
        assertThat(ShutdownHooksTest.run(Job.class, Node.STORES.name()))
                .contains("the node answers")
                .endsWith("exit 0");
    }

    @Test
    void theJvmFailsIfTheyAreNotStored() throws Exception {
        assertThat(ShutdownHooksTest.run(Job.class, Node.FENCES.name()))
                .contains("rows of stream \"job\" of web.clicks may not be stored: fenced")
                .endsWith("exit 1");
    }

    /** It closes nothing. */
    static final class Job {
        private Job() {}

        public static void main(String[] arguments) {
            append(connect(Node.valueOf(arguments[0])));
        }
    }
}
