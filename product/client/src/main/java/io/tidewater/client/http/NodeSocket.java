package io.tidewater.client.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshakerFactory;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketVersion;
import io.tidewater.api.cluster.Zones;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.client.link.Dialer;
import io.tidewater.protocol.frame.FrameCodec;
import io.tidewater.protocol.frame.FrameReader;
import java.io.EOFException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** A client's WebSocket to one node. Used on the transport's thread only. */
final class NodeSocket extends FramePipe {
    private static final int MAX_REFUSAL_BYTES = 1 << 20;

    private final String address;
    private final Dialer.Receiver receiver;
    private final FrameReader reader;
    private final WebSocketClientHandshaker handshaker;
    private final CompletableFuture<Channel> connecting;

    NodeSocket(String address, Sockets sockets, HttpHeaders headers, Dialer.Receiver receiver) {
        super(FrameCodec.CBOR, false);
        this.address = address;
        this.receiver = receiver;
        this.reader = new FrameReader(FrameCodec.CBOR, false, receiver::receive);
        if (headers.contains(Zones.HEADER)) {
            followCompression();
        }
        var endpoint = Endpoint.parse(address);
        var uri = URI.create(
                (endpoint.secure() ? "wss://" : "ws://") + endpoint.authority() + endpoint.basePath() + PATH);
        boolean sendsOrigin = false;
        // Only the upgrade is the handshaker's, so its settings for frames do not matter.
        this.handshaker = WebSocketClientHandshakerFactory.newHandshaker(
                uri, WebSocketVersion.V13, null, false, headers, 0, true, false, -1, false, sendsOrigin);
        this.connecting = sockets.connect(address, endpoint);
        connecting
                .thenAccept(this::upgrade)
                .exceptionallyAsync(
                        thrown -> {
                            receiver.closed(TidewaterException.from(thrown));
                            return null;
                        },
                        sockets.loop());
    }

    private void upgrade(Channel channel) {
        channel.eventLoop().execute(receiver::accepted);
        channel.pipeline().addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_REFUSAL_BYTES), this);
        // Not through the pipeline, which may have been taken down by the time that the write fails.
        handshaker.handshake(channel).addListener(sent -> {
            if (!sent.isSuccess()) {
                receiver.closed(Faults.ofConnection(address, sent.cause()));
            }
        });
    }

    @Override
    protected void read(ByteBuffer bytes) {
        receiver.heard();
        reader.feed(bytes);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof FullHttpResponse response) {
            try {
                if (response.status().equals(HttpResponseStatus.SWITCHING_PROTOCOLS)) {
                    handshaker.finishHandshake(context.channel(), response);
                    context.pipeline().remove(WebSocketFrameDecoder.class);
                    context.pipeline().remove(WebSocketFrameEncoder.class);
                } else {
                    receiver.closed(Faults.ofResponse(address, response, ByteBufUtil.getBytes(response.content())));
                }
            } finally {
                response.release();
            }
        } else {
            super.channelRead(context, message);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        exceptionCaught(context, new EOFException("it was closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        receiver.closed(Faults.ofConnection(address, cause));
    }

    /**
     * Leaves out TLS's farewell, which the node would have to read and answer. It is there to show that nothing was cut off, and
     * frames show that themselves.
     */
    private static void abort(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first != null) {
            first.close();
        } else {
            channel.close();
        }
    }

    @Override
    public void close() {
        if (!connecting.cancel(false)) {
            connecting.thenAccept(NodeSocket::abort);
        }
    }
}
