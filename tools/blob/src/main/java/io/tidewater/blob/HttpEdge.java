package io.tidewater.blob;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import io.tidewater.blob.BlobService.Answer;
import io.tidewater.blob.Clients.CutOffException;
import io.tidewater.blob.s3.S3Error;
import io.tidewater.blob.s3.S3Reply;
import io.tidewater.blob.s3.S3Request;
import java.io.EOFException;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Date;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection, which carries one request at a time. The service blocks, so each request has a virtual thread. Waking
 * threads is most of a request's cost: so that one starts only once a small body is whole, and the loop waits out the
 * profile's delay.
 */
final class HttpEdge extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpEdge.class);
    private static final int PIECE_BYTES = 256 << 10;

    private final BlobService service;
    private final Channel channel;
    private final Queue<HttpObject> unread = new ArrayDeque<>();

    /** From a request's head until it has both been received and answered. */
    private @Nullable Exchange exchange;

    private @Nullable Future<?> idleCheck;
    private long requests;
    private long activeNanos = System.nanoTime();
    private int repliesLeaving;
    private boolean closing;
    private boolean inputEnded;

    HttpEdge(BlobService service, Channel channel) {
        this.service = service;
        this.channel = channel;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        closeOnceIdle();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        activeNanos = System.nanoTime();
        unread.add(ReferenceCountUtil.retain(part));
        advance();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            advance();
        }
    }

    /** Requests that a client sends ahead wait for the answer to the one before. */
    private void advance() {
        while (!unread.isEmpty() && wantsInput()) {
            HttpObject part = unread.remove();
            if (part instanceof HttpRequest head) {
                exchange = new Exchange(head);
                requests++;
                channel.config().setAutoRead(true);
            }
            if (exchange != null) {
                exchange.receive(part);
            }
            ReferenceCountUtil.release(part);
        }
        if (!unread.isEmpty()) {
            channel.config().setAutoRead(false);
        } else if (inputEnded && wantsInput() && repliesLeaving == 0) {
            channel.close();
        }
    }

    private boolean wantsInput() {
        return exchange == null ? !closing : !exchange.body.isWhole();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        // A request that has arrived whole takes effect although its caller has left, as on S3.
        if (exchange != null && !exchange.body.isWhole()) {
            exchange.body.close();
        }
        unread.forEach(ReferenceCountUtil::release);
        unread.clear();
        if (idleCheck != null) {
            idleCheck.cancel(false);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        channel.close();
    }

    /** A connection is idle only while it waits for the client to send. The profile may change at any time. */
    private void closeOnceIdle() {
        boolean isBusy =
                repliesLeaving > 0 || !channel.config().isAutoRead() || (exchange != null && exchange.body.isWhole());
        long left = service.profile().idleTimeout().toNanos() - (isBusy ? 0 : System.nanoTime() - activeNanos);
        if (left <= 0) {
            channel.close();
        } else {
            long wait = Math.min(left, Profile.S3_STRICT.idleTimeout().toNanos());
            idleCheck = channel.eventLoop().schedule(this::closeOnceIdle, wait, NANOSECONDS);
        }
    }

    private final class Exchange {
        private final HttpRequest head;
        private final RequestBody body = new RequestBody(channel.config());
        private final long arrivalNanos = System.nanoTime();
        private boolean started;
        private boolean answered;

        Exchange(HttpRequest head) {
            this.head = head;
        }

        void receive(HttpObject part) {
            if (head.decoderResult().isFailure()) {
                closing = true;
                body.add(Unpooled.EMPTY_BUFFER, true);
            } else if (part.decoderResult().isFailure()) {
                channel.close();
            } else if (part instanceof HttpContent content) {
                body.add(content.content(), part instanceof LastHttpContent);
            }
            if (answered && body.isWhole()) {
                channel.close();
            } else if (!started && (body.isWhole() || (part instanceof HttpRequest && mayBeLarge()))) {
                started = true;
                Thread.startVirtualThread(this::serve);
            }
        }

        private boolean mayBeLarge() {
            return HttpUtil.isTransferEncodingChunked(head)
                    || HttpUtil.getContentLength(head, 0L) > RequestBody.MOST_HELD_BYTES;
        }

        /** Runs on the request's own thread. */
        private void serve() {
            try {
                Answer answer = answer();
                try (S3Reply reply = answer.reply()) {
                    send(answer, head.method().equals(HttpMethod.HEAD) ? 0 : reply.length());
                }
            } catch (IOException | InterruptedException | CutOffException | RuntimeException noAnswer) {
                if (channel.isOpen()) {
                    if (noAnswer instanceof RuntimeException) {
                        LOG.warn("An answer could not be sent: {}", noAnswer.toString());
                    }
                    channel.close();
                }
            }
        }

        private Answer answer() throws EOFException, InterruptedException, CutOffException {
            try (body) {
                return service.answer(parse(), arrivalNanos);
            } catch (S3Error refusal) {
                return Answer.atOnce(refusal.reply());
            } catch (EOFException callerLeft) {
                throw callerLeft;
            } catch (IOException | RuntimeException e) {
                LOG.warn("{} {} failed: {}", head.method(), head.uri().split("\\?", 2)[0], e.toString());
                return Answer.atOnce(S3Error.internal(e.toString()).reply());
            }
        }

        private S3Request parse() {
            // Through a proxy, the target begins with a scheme and a host.
            String target = head.uri().startsWith("/") ? head.uri() : head.uri().replaceFirst("^\\w+://[^/]*", "");
            if (head.decoderResult().isFailure() || !target.startsWith("/")) {
                throw new S3Error(400, "BadRequest", "This is not a request that HTTP/1.1 allows, or it is too long.");
            }
            Map<String, String> headers = new HashMap<>();
            head.headers()
                    .forEach(field -> headers.merge(
                            field.getKey().toLowerCase(Locale.ROOT),
                            field.getValue(),
                            (first, next) -> first + "," + next));
            String[] parts = new String(target.getBytes(ISO_8859_1), UTF_8).split("\\?", 2);
            return S3Request.parse(head.method().name(), parts[0], parts.length == 2 ? parts[1] : null, headers, body);
        }

        /** Reads each piece once the one before has left. A body that is too short ends the connection. */
        private void send(Answer answer, long length) throws IOException, InterruptedException {
            for (long sent = 0; ; ) {
                byte[] bytes = new byte[(int) Math.min(PIECE_BYTES, length - sent)];
                int count = answer.reply().body().readNBytes(bytes, 0, bytes.length);
                if (count == 0 && sent < length) {
                    throw new EOFException("the reply is cut short");
                }
                ByteBuf piece = Unpooled.wrappedBuffer(bytes, 0, count);
                boolean isLast = sent + count == length;
                ChannelPromise gone = channel.newPromise();
                Runnable write = () -> write(piece, isLast, gone);
                if (sent == 0) {
                    channel.eventLoop()
                            .schedule(
                                    () -> begin(answer, write, gone),
                                    answer.dueNanos() - System.nanoTime(),
                                    NANOSECONDS);
                } else {
                    channel.eventLoop().execute(write);
                }
                if (isLast || !gone.await().isSuccess()) {
                    return;
                }
                sent += count;
            }
        }

        private void begin(Answer answer, Runnable writeFirstPiece, ChannelPromise gone) {
            if (!service.releases(answer, channel::close)) {
                gone.cancel(false);
                return;
            }
            S3Reply reply = answer.reply();
            closing |= !body.isWhole()
                    || !HttpUtil.isKeepAlive(head)
                    || service.profile().closesAfter(reply.status(), requests);
            var response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(reply.status()));
            reply.headers().forEach(response.headers()::set);
            response.headers().set("Date", Date.from(Instant.now())).set("Content-Length", reply.length());
            if (closing) {
                response.headers().set("Connection", "close");
            }
            channel.write(response, channel.voidPromise());
            writeFirstPiece.run();
        }

        private void write(ByteBuf piece, boolean isLast, ChannelPromise gone) {
            if (isLast) {
                answered = true;
                repliesLeaving++;
                gone.addListener(_ -> {
                    repliesLeaving--;
                    activeNanos = System.nanoTime();
                    advance();
                });
                // To close on a body that is still coming could keep the answer from its sender.
                if (body.isWhole()) {
                    exchange = null;
                    gone.addListener(closing ? ChannelFutureListener.CLOSE : ChannelFutureListener.CLOSE_ON_FAILURE);
                }
            }
            channel.writeAndFlush(isLast ? new DefaultLastHttpContent(piece) : new DefaultHttpContent(piece), gone);
        }
    }
}
