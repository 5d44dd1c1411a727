package io.tidewater.server.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedDescribesTest {
    private final SharedDescribes describes = new SharedDescribes();
    private final List<CompletableFuture<Reply>> sent = new ArrayList<>();

    private CompletableFuture<? extends Reply> describe() {
        return describes.send(new Call.DescribeTable(TableName.parse("web.clicks")), "owner", () -> {
            sent.add(new CompletableFuture<>());
            return sent.getLast();
        });
    }

    @Test
    void aCrowdCostsTwoLookUpsAndNobodyGetsAnAnswerFromBeforeTheyAsked() {
        var first = describe();
        var crowd = Stream.generate(this::describe).limit(2_000).toList();
        describe().cancel(false);

        sent.getFirst().complete(new Reply.Appended(1));
        assertThat(first.join()).isEqualTo(new Reply.Appended(1));
        assertThat(crowd).noneMatch(CompletableFuture::isDone);

        sent.getLast().complete(new Reply.Appended(2));
        assertThat(crowd).allMatch(reply -> reply.join().equals(new Reply.Appended(2)));
        assertThat(sent).hasSize(2);
    }
}
