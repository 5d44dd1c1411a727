package io.tidewater.simulator.world;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.client.link.Dialer;
import io.tidewater.client.routing.Transport;
import io.tidewater.core.connection.Session;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.FrameCodec;
import io.tidewater.protocol.frame.FrameReader;
import io.tidewater.protocol.frame.Pipe;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection, as TCP gives it: each direction delivers in order, or stalls, or ends. */
final class Connection {
    private final Network network;
    private final World world;
    private final Host sender;
    private final String address;
    private final boolean direct;
    private final Dialer.Receiver receiver;
    private final Way up;
    private final Way down;
    private @Nullable Host node;
    private @Nullable Session session;

    Connection(Network network, Host sender, String address, boolean direct, Dialer.Receiver receiver) {
        this.network = network;
        this.world = network.world;
        this.sender = sender;
        this.address = address;
        this.direct = direct;
        this.receiver = receiver;
        this.up = new Way(sender.name(), address, true);
        this.down = new Way(address, sender.name(), false);
    }

    /** Gives the sender's end. */
    Pipe open() {
        network.connections.add(this);
        up.carry(() -> {
            Network.Listener listener = network.listenerAt(address);
            if (listener == null) {
                down.end(new Transport.ConnectionRefused(address));
                return;
            }
            node = listener.host();
            listener.host().execute(() -> {
                session = listener.port().accept(down, sender, direct);
                if (session == null) {
                    down.close();
                }
            });
        });
        return up;
    }

    /** The process has ended, which matters if it is at either end. */
    void ended(Host host) {
        if (host.equals(node)) {
            down.close();
        } else if (host.equals(sender)) {
            up.close();
        }
    }

    /** If that process opened it, nothing more arrives at either end, and neither is told. */
    void dieIfOpenedBy(Host host) {
        if (host.equals(sender)) {
            List.of(up, down).forEach(way -> way.packets.add(new Packet(Long.MAX_VALUE, () -> {})));
        }
    }

    void resume() {
        up.deliver();
        down.deliver();
    }

    private void atNode(Consumer<Session> step) {
        if (node != null) {
            node.execute(() -> {
                if (session != null) {
                    step.accept(session);
                }
            });
        }
    }

    private void arrive(boolean atNode, List<Frame> frames) {
        if (atNode) {
            atNode(open -> {
                open.beginRead();
                frames.forEach(open::receive);
                open.endRead(false);
            });
        } else {
            sender.execute(() -> {
                receiver.heard();
                frames.forEach(receiver::receive);
            });
        }
    }

    private record Packet(long dueNanos, Runnable arrival) {}

    private final class Way implements Pipe {
        private final String from;
        private final String to;
        private final boolean towardsNode;
        private final Deque<Packet> packets = new ArrayDeque<>();
        private List<Frame> written = new ArrayList<>();
        private boolean closed;

        Way(String from, String to, boolean towardsNode) {
            this.from = from;
            this.to = to;
            this.towardsNode = towardsNode;
        }

        @Override
        public void write(Frame frame) {
            if (frame instanceof Frame.Ask) {
                world.coverage().count("an append asked for credit");
            }
            if (network.weather().encoded()) {
                var reader = new FrameReader(FrameCodec.CBOR, towardsNode, written::add);
                FrameCodec.CBOR.encode(frame, bytes -> reader.feed(ByteBuffer.wrap(bytes)));
            } else {
                written.add(frame);
            }
        }

        @Override
        public void flush() {
            List<Frame> frames = written;
            written = new ArrayList<>();
            if (closed || frames.isEmpty()) {
                return;
            }
            if (!world.dice().chance(network.weather().faultRate())) {
                carry(() -> arrive(towardsNode, frames));
            } else if (world.dice().chance(0.5)) {
                world.coverage().count("connection reset");
                up.close();
                down.close();
            } else {
                world.coverage().count("connection went dead");
                packets.add(new Packet(Long.MAX_VALUE, () -> {}));
            }
        }

        @Override
        public void close() {
            end(new TidewaterException(ErrorCode.UNAVAILABLE, address + " reset the connection"));
        }

        /** The end follows what was written, and the other end's machine then ends its own direction. */
        void end(TidewaterException why) {
            if (closed) {
                return;
            }
            closed = true;

            carry(() -> {
                if (towardsNode) {
                    atNode(Session::closed);
                    network.connections.remove(Connection.this);
                } else {
                    sender.execute(() -> receiver.closed(why));
                    up.close();
                }
            });
        }

        void carry(Runnable arrival) {
            Network.Weather weather = network.weather();
            Duration delay = world.dice().chance(weather.faultRate())
                    ? world.dice().millis(100, 20_000)
                    : world.dice().millis(weather.slowestMillis() / 20, weather.slowestMillis());
            packets.add(new Packet(world.nowNanos() + delay.toNanos(), arrival));
            world.after(delay, this::deliver);
        }

        void deliver() {
            while (!packets.isEmpty() && packets.element().dueNanos <= world.nowNanos() && !network.isCut(from, to)) {
                packets.remove().arrival.run();
            }
        }
    }
}
