package io.tidewater.server.calls;

import io.netty.channel.EventLoop;
import io.tidewater.api.cluster.Zones;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.client.http.FramePipe;
import io.tidewater.client.http.LoopScheduler;
import io.tidewater.core.connection.Relay;
import io.tidewater.core.connection.Service;
import io.tidewater.core.connection.Sessions;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.protocol.frame.FrameCodec;
import io.tidewater.protocol.frame.ProtocolVersion;
import io.tidewater.server.access.Grant;
import io.tidewater.server.access.RequestHead;
import io.tidewater.server.access.Role;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Parameters;
import io.tidewater.server.http.Upgraded;
import io.tidewater.server.http.Upgrader;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/connect}, which becomes a client's or a peer's connection. */
public final class ConnectApi {
    private static final Map<String, FrameCodec> CODECS = Map.of(
            "cbor", FrameCodec.CBOR.readingCallsWith(StrictReader.CBOR::readCall),
            "json", FrameCodec.json().readingCallsWith(StrictReader.JSON::readCall));
    private static final FrameCodec PEERS_CBOR = FrameCodec.CBOR.readingCallsWith(StrictReader.CBOR::readPeersCall);

    private final Services services;
    private final Sessions.Port port;
    private final Function<LoopScheduler, Relay> relays;
    private final Map<EventLoop, OfLoop> byLoop = new ConcurrentHashMap<>();

    private final Crossing jobs = new Crossing(false);
    private final Crossing peers = new Crossing(true);
    private @Nullable String zone;

    private record OfLoop(Sessions sessions, Relay relay) {}

    public interface Services {
        /** Without a relay, a call for another node's shard is answered {@code moved}. A node gives its address as {@code peer}. */
        Service serviceFor(Grant grant, @Nullable Relay relay, @Nullable String peer);
    }

    public ConnectApi(Services services, Sessions.Port port, Function<LoopScheduler, Relay> relays) {
        this.relays = relays;
        this.services = services;
        this.port = port;
    }

    /** Tells it the node's zone, before it serves. */
    public ConnectApi inZone(@Nullable String own) {
        zone = own;
        return this;
    }

    public Crossing jobsOfOtherZones() {
        return jobs;
    }

    public Crossing peersOfOtherZones() {
        return peers;
    }

    /** A full node still takes connections, since it is on them that it says who may send what. */
    public static void keepBindingsIn(MemoryPool pool) {
        ClientSocket.BINDINGS.drawFrom(pool);
    }

    public Endpoint endpoint() {
        Upgrader upgrader = this::connect;
        return Endpoint.of("GET", FramePipe.PATH, upgrader).evenWhenBusy();
    }

    /** Appends included, most of which no budget counts. */
    public long unansweredCalls() {
        long calls = 0;
        for (OfLoop each : byLoop.values()) {
            calls += each.sessions.unansweredCalls();
        }
        return calls;
    }

    private Function<EventLoop, Upgraded> connect(RequestHead head, Parameters parameters, Grant grant) {
        String encoding = parameters.only("encoding").text("encoding").orElse("cbor");
        String peer = head.header("Tidewater-Node");
        FrameCodec codec = peer != null && encoding.equals("cbor") ? PEERS_CBOR : CODECS.get(encoding);
        if (codec == null) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "encoding must be cbor or json");
        }
        var version = ProtocolVersion.chosenFor(head.header(ProtocolVersion.HEADER));
        boolean direct = CallsApi.isDirect(head);
        // A few bytes can stand for many, so only a node may send compressed ones.
        Crossing kind = peer != null && grant.allows(Role.NODE, Grant.EVERYWHERE) ? peers : jobs;
        Crossing crossing = Zones.areApart(zone, head.header(Zones.HEADER)) ? kind : null;
        return loop -> new ClientSocket(codec, version, peer != null, crossing, port, pipe -> {
            OfLoop shared = byLoop.computeIfAbsent(loop, this::equip);
            return shared.sessions.open(pipe, services.serviceFor(grant, direct ? null : shared.relay, peer), !direct);
        });
    }

    private OfLoop equip(EventLoop loop) {
        var scheduler = new LoopScheduler(loop);
        return new OfLoop(new Sessions(port, scheduler), relays.apply(scheduler));
    }
}
