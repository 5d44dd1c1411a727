package io.tidewater.client.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gathers the response to a request of calls, and decodes it. */
final class CallExchange extends Exchange {
    final CompletableFuture<List<Reply>> replies = new CompletableFuture<>();

    private final String address;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private @Nullable HttpResponse head;

    CallExchange(String address) {
        this.address = address;
    }

    @Override
    void onHead(HttpResponse response) {
        head = response;
    }

    @Override
    void onContent(ByteBuf content) {
        body.writeBytes(ByteBufUtil.getBytes(content));
    }

    @Override
    void onEnd() {
        HttpResponse response = Objects.requireNonNull(head);
        if (!response.status().equals(HttpResponseStatus.OK)) {
            onFailure(Faults.ofResponse(address, response, body.toByteArray()));
            return;
        }
        try {
            replies.complete(
                    Wire.CBOR.readValue(body.toByteArray(), Wire.Response.class).replies());
        } catch (IOException | RuntimeException unreadable) {
            onFailure(new TidewaterException(
                    ErrorCode.UNAVAILABLE, address + " sent a response that is not Tidewater's", unreadable));
        }
    }

    @Override
    void onFailure(TidewaterException cause) {
        replies.completeExceptionally(cause);
    }
}
