package io.tidewater.cli.command;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Wire;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.client.http.HttpTransport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;

/**
 * Initialises Jackson and Netty on other threads while the command line is parsed. In a new JVM each of these takes
 * longer than the command's own work. Nothing is sent.
 */
public final class HeadStart {
    private HeadStart() {}

    public static void begin() {
        List.<Step>of(
                        HeadStart::prepareRequests,
                        HeadStart::prepareReplies,
                        HeadStart::prepareLoops,
                        HeadStart::prepareHttp)
                .forEach(step -> Thread.ofPlatform().daemon().start(step));
    }

    private interface Step extends Runnable {
        void take() throws IOException;

        @Override
        default void run() {
            try {
                take();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Every client's first call asks for the routes. */
    private static void prepareRequests() throws IOException {
        Wire.CBOR.writeValueAsBytes(new Wire.Request(List.of(new Call.GetRoutes(List.of(), 0))));
    }

    private static void prepareReplies() throws IOException {
        var routes = Map.of("result", "routes", "routes", List.of(), "nodes", List.of());
        Wire.CBOR.readValue(Wire.CBOR.writeValueAsBytes(Map.of("replies", List.of(routes))), Wire.Response.class);
    }

    private static void prepareLoops() {
        new HttpTransport(HttpOptions.defaults()).close();
    }

    private static void prepareHttp() {
        new SecureRandom().nextLong();
        new NioSocketChannel().unsafe().closeForcibly();
        var channel = new EmbeddedChannel(new HttpClientCodec());
        channel.writeOutbound(new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/"));
        channel.writeInbound(Unpooled.copiedBuffer("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}", US_ASCII));
        channel.finishAndReleaseAll();
    }
}
