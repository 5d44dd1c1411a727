package io.tidewater.simulator.world;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.link.Dialer;
import io.tidewater.core.connection.Session;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.frame.FrameCodec;
import io.tidewater.protocol.frame.FrameReader;
import io.tidewater.protocol.frame.Pipe;
import io.tidewater.protocol.routing.Transport;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One connection, as TCP gives it: each direction delivers in order, or stalls, or ends. */
final class Connection {
    /** A socket thread turns to its other connections after this much. */
    private static final int MOST_BYTES_IN_A_READ = 256 << 10;

    private static final int FRAME_BYTES = 40;

    private final Network network;
    private final World world;
    private final Host sender;
    private final Executor sendersThread;
    private final String address;
    private final boolean direct;
    private final Dialer.Receiver receiver;
    private final Way up;
    private final Way down;
    private Network.@Nullable Listener node;
    private @Nullable Session session;
    private boolean servesJobs;
    private boolean used;

    Connection(
            Network network,
            Host sender,
            Executor sendersThread,
            String address,
            boolean direct,
            Dialer.Receiver receiver) {
        this.network = network;
        this.world = network.world;
        this.sender = sender;
        this.sendersThread = sendersThread;
        this.servesJobs = !direct;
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
            node = listener;
            Door door = listener.door();
            if (door == null) {
                greet();
            } else {
                down.carry(() -> sendersThread.execute(receiver::accepted));
                door.knock(this);
            }
        });
        return up;
    }

    /** Hands the connection to the node's port. */
    void greet() {
        Network.Listener listener = Objects.requireNonNull(node);
        Door door = listener.door();
        listener.sockets().execute(() -> {
            if (door == null || (!up.closed && door.makeRoomFor(this))) {
                session = listener.port().accept(down, sender, direct);
            }
            if (session == null) {
                down.close();
            } else if (!up.unread.isEmpty()) {
                up.read(up::takeUnread);
            }
        });
    }

    boolean isFromClient() {
        return !direct;
    }

    /** Whether it has no call, and nothing has been read since this was last asked. */
    boolean hasBeenIdle() {
        boolean idle = !used && (session == null || session.isIdle());
        used = false;
        return idle;
    }

    void shed() {
        down.close();
        atNode(Session::closed);
    }

    /** The process has ended, which matters if it is at either end. */
    void ended(Host host) {
        if (node != null && host.equals(node.host())) {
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
            node.sockets().execute(() -> {
                if (session != null) {
                    step.accept(session);
                }
            });
        }
    }

    private void leaveNode() {
        atNode(Session::closed);
        network.connections.remove(this);
        Door door = node == null ? null : node.door();
        if (node != null && door != null) {
            node.sockets().execute(() -> door.left(this));
        }
    }

    /** Charges the thread that reads or writes these frames together, and gives their size. */
    private long spendOn(List<Frame> frames) {
        long bytes = 0;
        for (Frame frame : frames) {
            bytes += sizeOf(frame);
        }
        if (servesJobs) {
            // Ten times the jobs would make a relay's writes fuller, but only about twice as many.
            world.spend(direct ? Cost.PEER_PACKET : Cost.PACKET, direct ? 2 : 1);
            world.spend(Cost.FRAME, frames.size());
            world.spend(Cost.BYTE_MOVED, bytes);
        } else {
            world.spend(Cost.PEER_PACKET, 1);
        }
        return bytes;
    }

    private static int sizeOf(Frame frame) {
        if (frame instanceof Frame.Request request && request.call() instanceof Call.Append append) {
            return FRAME_BYTES + append.rows().length;
        }
        return FRAME_BYTES
                + (frame instanceof Frame.Append append ? append.rows().remaining() : 0);
    }

    private static boolean isForAJob(Frame frame) {
        return frame instanceof Frame.Append
                || (frame instanceof Frame.Request request && !(request.call() instanceof Call.BetweenNodes));
    }

    private record Packet(long dueNanos, Runnable arrival) {}

    private final class Way implements Pipe {
        private final String from;
        private final String to;
        private final boolean towardsNode;
        private final Deque<Packet> packets = new ArrayDeque<>();

        /** Writes that wait for the link's bandwidth. The first is on its way. */
        private final Deque<Runnable> unsent = new ArrayDeque<>();

        /** What has reached a host with {@link Hardware}. The later its thread comes, the more one read takes. */
        private final Deque<Frame> unread = new ArrayDeque<>();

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
            servesJobs |= isForAJob(frame);
            if (servesJobs && frame instanceof Frame.Answer answer && answer.reply() instanceof Reply.Failure) {
                world.spend(Cost.REFUSAL, 1);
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
                send(spendOn(frames), () -> arrive(frames));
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

            send(0, () -> {
                if (towardsNode) {
                    leaveNode();
                } else {
                    sendersThread.execute(() -> receiver.closed(why));
                    up.close();
                }
            });
        }

        private Host hostAt(boolean nodesEnd) {
            return nodesEnd && node != null ? node.host() : sender;
        }

        private void send(long bytes, Runnable arrival) {
            Wire out = hostAt(!towardsNode).link().out();
            Wire in = hostAt(towardsNode).link().in();
            unsent.add(() -> out.carry(in, bytes, () -> true, () -> {
                carry(arrival);
                unsent.remove();
                if (!unsent.isEmpty()) {
                    unsent.element().run();
                }
            }));
            if (unsent.size() == 1) {
                unsent.element().run();
            }
        }

        private void arrive(List<Frame> frames) {
            if (hostAt(towardsNode).hardware().isEmpty()) {
                read(() -> frames);
                return;
            }
            if (unread.isEmpty() && (!towardsNode || session != null)) {
                read(this::takeUnread);
            }
            unread.addAll(frames);
        }

        private List<Frame> takeUnread() {
            List<Frame> frames = new ArrayList<>();
            for (int bytes = 0; bytes < MOST_BYTES_IN_A_READ && !unread.isEmpty(); bytes += sizeOf(frames.getLast())) {
                frames.add(unread.remove());
            }
            if (!unread.isEmpty()) {
                read(this::takeUnread);
            }
            spendOn(frames);
            return frames;
        }

        private void read(Supplier<List<Frame>> frames) {
            if (towardsNode) {
                atNode(open -> {
                    used = true;
                    open.beginRead();
                    frames.get().forEach(open::receive);
                    open.endRead(false);
                });
            } else {
                sendersThread.execute(() -> {
                    receiver.heard();
                    frames.get().forEach(receiver::receive);
                });
            }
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
