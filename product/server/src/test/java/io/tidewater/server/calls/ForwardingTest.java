package io.tidewater.server.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import io.tidewater.protocol.routing.Caller;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForwardingTest {
    private static final Call.Append APPEND = new Call.Append(
            TableName.parse("web.clicks"), "id", 0, "s", 1, 0, 1, 0, null, RowFormat.JSONL, new byte[0]);

    @ParameterizedTest
    @CsvSource({
        "STREAM_FENCED, false, STREAM_FENCED",
        "STREAM_FENCED, true, UNAVAILABLE",
        "NO_SUCH_STREAM, true, UNAVAILABLE",
        "NO_SUCH_TABLE, true, UNAVAILABLE",
        "OFFSET_GAP, true, UNAVAILABLE",
        "BAD_ROWS, true, BAD_ROWS"
    })
    void aRefusedRetryLeavesAnAppendsOutcomeUnknown(ErrorCode refusal, boolean retried, ErrorCode told) {
        Caller owners = new Caller() {
            @Override
            public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call) {
                return CompletableFuture.failedFuture(new TidewaterException(refusal, "refused"));
            }

            @Override
            public <R extends Reply> CompletableFuture<R> call(
                    Call.Routed<R> call, Consumer<TidewaterException> onRetry) {
                if (retried) {
                    onRetry.accept(new TidewaterException(ErrorCode.MOVED, "the shard has left"));
                }
                return call(call);
            }
        };

        assertThat(TidewaterException.from(Forwarding.send(owners, APPEND).exceptionNow())
                        .code())
                .isEqualTo(told);
    }
}
