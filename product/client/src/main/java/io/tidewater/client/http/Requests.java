package io.tidewater.client.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Plain HTTP requests, which scans are, each on a connection that it has to itself so that a slow reader slows nothing
 * else. The last one to each node is kept for a moment, for the next scan. Used on the transport's thread only.
 */
final class Requests {
    private static final int KEPT_SECONDS = 5;

    private final Sockets sockets;
    private final Map<String, Connection> idle = new HashMap<>();

    Requests(Sockets sockets) {
        this.sockets = sockets;
    }

    void begin(String address, Endpoint endpoint, FullHttpRequest request, Exchange exchange) {
        Connection kept = idle.remove(address);
        if (kept != null && kept.channel().isActive()) {
            kept.begin(request, exchange);
            return;
        }
        sockets.connect(address, endpoint).whenComplete((channel, thrown) -> {
            if (thrown != null) {
                exchange.onFailure(TidewaterException.from(thrown));
            } else if (exchange.aborted()) {
                channel.close();
                exchange.onFailure(new TidewaterException(ErrorCode.UNAVAILABLE, "the request was abandoned"));
            } else {
                equip(address, channel).begin(request, exchange);
            }
        });
    }

    private Connection equip(String address, Channel channel) {
        var connection = new Connection(address, channel, done -> keep(address, done));
        channel.pipeline().addLast(new HttpClientCodec(), connection);
        return connection;
    }

    private void keep(String address, Connection connection) {
        Connection older = idle.put(address, connection);
        if (older != null) {
            older.channel().close();
        }
        Runnable expire = () -> {
            if (connection.idleNanos() >= TimeUnit.SECONDS.toNanos(KEPT_SECONDS) && idle.remove(address, connection)) {
                connection.channel().close();
            }
        };
        sockets.loop().schedule(Duration.ofSeconds(KEPT_SECONDS), expire);
    }
}
