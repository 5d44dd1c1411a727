package io.tidewater.server.calls;

import io.tidewater.api.cluster.Route;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.connection.Relay;
import io.tidewater.core.connection.Service;
import io.tidewater.core.node.Node;
import io.tidewater.core.runtime.Binding;
import io.tidewater.core.runtime.Sender;
import io.tidewater.formats.RowConverter;
import io.tidewater.protocol.frame.Frame;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.server.access.AuditLog;
import io.tidewater.server.access.Grant;
import io.tidewater.server.access.Role;
import io.tidewater.server.http.Requester;
import io.tidewater.server.metrics.Latencies;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The only way from a request to the protocol. Every call, whether it came as one or was made by a route on a sender's
 * behalf, is checked here against the sender's grant and {@link CallRules}. Cancelling a future abandons its call.
 */
public final class Gateway {
    private final Node node;
    private final Latencies latencies;
    private final LongConsumer appendWaits;
    private final SharedDescribes describes = new SharedDescribes();
    private final Executor conversions;
    private volatile BiFunction<Requester, Call.ScanTable, Reply.Scanned> scans = (_, _) -> Reply.Scanned.tooLarge();

    public Gateway(Node node, Latencies latencies, Executor conversions) {
        this.conversions = conversions;
        this.node = node;
        this.latencies = latencies;
        this.appendWaits = latencies::recordAppend;
    }

    /** Scans make calls of their own, so what runs them is made after this. It may block. */
    public void answerScansWith(BiFunction<Requester, Call.ScanTable, Reply.Scanned> scanner) {
        scans = scanner;
    }

    /** Takes calls to their owners, wherever they are, and answers {@code unavailable} if that takes too long. */
    public Caller callerFor(Grant grant) {
        return new Caller() {
            @Override
            public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> sent) {
                Call.Routed<R> call = mark(sent, grant);
                return checked(
                        call,
                        grant,
                        () -> isPartialListing(call, grant)
                                ? list(call)
                                : typed(describes.send(
                                        call, node.caller(), () -> Forwarding.send(node.caller(), call))));
            }

            private <R extends Reply> CompletableFuture<R> list(Call.Routed<R> call) {
                return typed(Visibility.list(this, (Call.ListTables) call, grant));
            }
        };
    }

    /** Answers the calls of one connection. Without a relay none is passed on to another node. */
    public Service serviceFor(Grant grant, @Nullable Relay relay, @Nullable String peer) {
        return new Service() {
            @Override
            public void check(Call<?> call) {
                grant.require(grant.mark(call));
                CallRules.check(call);
            }

            @Override
            public CompletableFuture<?> credit(Call.Append sent, int bytes, Sender sender, CompletableFuture<?> over) {
                Call.Append stream = mark(sent, grant);
                checkPeer(stream);
                Route route = relay == null ? null : relay.routeOf(stream.position());
                return relay != null && route != null
                        ? relay.ask(route, stream, bytes, sender, over)
                        : node.credit(stream, bytes, over);
            }

            @Override
            public boolean passesOn(long position) {
                return relay != null && relay.routeOf(position) != null;
            }

            @Override
            public Call.Append marked(Call.Append stream) {
                return mark(stream, grant);
            }

            @Override
            public boolean passOn(Binding binding, Call.Append head, ByteBuffer rows, Sender sender) {
                Route route = relay == null ? null : relay.routeOf(binding.position());
                if (relay == null || route == null) {
                    return false;
                }
                relay.pass(route, binding, admit(head), rows, sender);
                return true;
            }

            @Override
            public void append(Binding binding, Call.Append sent, Sender sender, Executor bulk) {
                Call.Append append = admit(sent);
                sender.timeWith(appendWaits);
                node.append(binding, append, sender, bulk);
            }

            private Call.Append admit(Call.Append sent) {
                Call.Append append = mark(sent, grant);
                checkPeer(append);
                CallRules.checkBatch(append);
                return append;
            }

            @Override
            public CompletableFuture<? extends Reply> answer(Call<?> sent) {
                Call<?> call = mark(sent, grant);
                checkPeer(call);
                Route route = relay == null || isPartialListing(call, grant) ? null : relay.routeOf(call);
                if (relay == null || route == null) {
                    return submit(call, grant, true);
                }
                return AuditLog.around(call, grant, () -> {
                    check(call);
                    return describes.send(call, route, () -> relay.pass(route, call));
                });
            }

            @Override
            public int streamNumbers() {
                return peer != null && grant.allows(Role.NODE, Grant.EVERYWHERE)
                        ? Frame.PEER_STREAM_NUMBERS
                        : Frame.STREAM_NUMBERS;
            }

            private void checkPeer(Call<?> call) {
                if (peer != null) {
                    node.checkPeer(peer, call);
                }
            }
        };
    }

    /** The call as it goes on to its owner. An append that another node passes on already names the token that it came with. */
    @SuppressWarnings("unchecked") // It stays the same kind of call.
    private <C extends Call<?>> C mark(C call, Grant grant) {
        if (call instanceof Call.Append append && !grant.allows(Role.NODE, Grant.EVERYWHERE)) {
            // A node of 0.4 would refuse the field.
            return (C) append.sentBy(node.level() >= 5 ? grant.bearer() : null);
        }
        return grant.mark(call);
    }

    /** The cluster as this node sees it. */
    public CompletableFuture<Reply.Status> status(Grant grant) {
        return node.handle(new Call.GetStatus()).thenApply(reply -> switch (reply) {
            case Reply.Status status -> grant.seesEverything() ? status : Visibility.hideProblems(status);
            case Reply.Failure failure -> throw failure.toException();
            default -> throw new IllegalStateException("a status was answered with " + reply);
        });
    }

    /** The tables and namespaces that stand out, among those that the sender may read. */
    public CompletableFuture<Reply.Top> top(Call.Top call, Grant grant) {
        return checked(
                call,
                grant,
                () -> node.handle(Visibility.narrow(call, grant)).thenApply(reply -> (Reply.Top) unlessFailed(reply)));
    }

    /** The usage of the namespaces that the sender may read. */
    public CompletableFuture<Reply.Usage> usage(Call.Usage call, Grant grant) {
        return checked(
                call,
                grant,
                () -> node.handle(Visibility.narrow(call, grant))
                        .thenApply(reply -> (Reply.Usage) unlessFailed(reply)));
    }

    private static Reply unlessFailed(Reply reply) {
        if (reply instanceof Reply.Failure failure) {
            throw failure.toException();
        }
        return reply;
    }

    /** With {@code direct}, a call for another node's shard is answered {@code moved}. */
    CompletableFuture<? extends Reply> submit(Call<?> sent, Grant grant, boolean direct) {
        Call<?> call = mark(sent, grant);
        if (call instanceof Call.ScanTable scan) {
            return checked(call, grant, () -> BlockingCall.run(grant, sender -> scans.apply(sender, scan)));
        }
        if (call instanceof Call.Routed<?> routed && (!direct || isPartialListing(call, grant))) {
            return callerFor(grant).call(routed);
        }
        if (call instanceof Call.ConvertRows rows) {
            return checked(
                    call, grant, () -> CompletableFuture.supplyAsync(() -> RowConverter.convert(rows), conversions));
        }
        if (call instanceof Call.Usage usage) {
            return usage(usage, grant);
        }
        if (call instanceof Call.Top top) {
            return top(top, grant);
        }
        if (call instanceof Call.GetStatus) {
            return status(grant);
        }
        return checked(call, grant, () -> typed(describes.send(call, node, () -> node.handle(call))));
    }

    private <R extends Reply> CompletableFuture<R> checked(
            Call<?> call, Grant grant, Supplier<CompletableFuture<R>> send) {
        try {
            return AuditLog.around(call, grant, () -> {
                grant.require(call);
                CallRules.check(call);
                long began = System.nanoTime();
                return latencies.observe(call, began, send.get());
            });
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @SuppressWarnings("unchecked") // It is the reply to a call whose reply is an R.
    private static <R extends Reply> CompletableFuture<R> typed(CompletableFuture<? extends Reply> reply) {
        return (CompletableFuture<R>) reply;
    }

    private static boolean isPartialListing(Call<?> call, Grant grant) {
        return call instanceof Call.ListTables list && list.namespace() == null && !grant.seesEverything();
    }
}
