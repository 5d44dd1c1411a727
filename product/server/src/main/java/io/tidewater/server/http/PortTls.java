package io.tidewater.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.OpenSslX509KeyManagerFactory;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.client.http.Tls;
import io.tidewater.server.threads.Priority;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509KeyManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * TLS on the node's port, in BoringSSL where it loads. The answer to a client's first message holds the key exchange
 * and the signature, which are most of a handshake's cost. It is worked out on threads of its own, so that thousands of
 * new connections do not hold up the calls and pings of the old ones.
 */
final class PortTls implements AutoCloseable {
    private static final int RECORD_HEADER_BYTES = 5;
    private static final int HANDSHAKE_RECORD = 22;

    private final ExecutorService signers;
    private final HandshakeQueue queue;

    /** Keeps an identity from being released before a new engine has taken its own hold on it. */
    private final StampedLock identityInUse = new StampedLock();

    private volatile Identity identity;

    /** A certificate's chain, and its contexts for TLS 1.3 and 1.2. */
    private record Identity(List<X509Certificate> chain, CompletableFuture<SslContext> current, SslContext older) {
        void release() {
            current.thenAccept(ReferenceCountUtil::release);
            ReferenceCountUtil.release(older);
        }
    }

    /** A handshake that is under way, and what to send for it. */
    private record Begun(SslHandler handler, byte[] answer) {}

    PortTls(X509KeyManager keys, int threads) throws SSLException {
        // Below appends, so that new connections cannot make the old ones so late that their clients dial too.
        ThreadFactory named = Thread.ofPlatform().name("handshake-", 0).daemon().factory();
        signers = Executors.newFixedThreadPool(
                threads,
                task -> named.newThread(() -> {
                    Priority.BELOW_APPENDS.applyToThisThread();
                    task.run();
                }));
        identity = identityOf(keys);
        queue = new HandshakeQueue(signers, System::nanoTime);
    }

    /**
     * Begins to answer. Until then connections are left waiting, since a client that was turned away would come back
     * again and again, and its first try uses up the ticket that spares this node a signature.
     */
    void open() {
        Futures.await(identity.current());
        queue.open();
    }

    /** Begins to answer other nodes, while clients go on waiting. */
    void openToPeers() {
        Futures.await(identity.current());
        queue.openToPeers();
    }

    /** Runs a task once the handshakes that are waiting now have had their turns. */
    Executor behindHandshakes() {
        return signers;
    }

    List<X509Certificate> chain() {
        return identity.chain();
    }

    /** Answers later handshakes with these keys, unless {@code check} throws. */
    void present(X509KeyManager keys, Consumer<List<X509Certificate>> check) throws SSLException {
        Identity next = identityOf(keys);
        Identity unused = next;
        try {
            check.accept(next.chain());
            Futures.await(next.current());
            long stamp = identityInUse.writeLock();
            unused = identity;
            identity = next;
            identityInUse.unlockWrite(stamp);
        } finally {
            unused.release();
        }
    }

    private Identity identityOf(X509KeyManager keys) throws SSLException {
        String alias = Stream.of("RSA", "EC")
                .map(kind -> keys.chooseServerAlias(kind, null, null))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow(() -> new SSLException("tls-key must be an RSA or an EC key"));
        PrivateKey key = keys.getPrivateKey(alias);
        X509Certificate[] chain = keys.getCertificateChain(alias);
        requirePair(key, chain[0]);
        SslContext older = build(SslContextBuilder.forServer(key, chain), "TLSv1.2");
        // The signer's library takes a while to load, in which the node can join its cluster.
        return new Identity(
                List.of(chain), CompletableFuture.supplyAsync(() -> currentContext(key, chain), signers), older);
    }

    void helpWithHandshakes() {
        queue.help();
    }

    /** The first handler of an accepted connection. */
    ChannelHandler newHandler() {
        return new FirstMessage();
    }

    @Override
    public void close() {
        signers.shutdownNow();
        identity.release();
    }

    /** With another key the port would open, and every handshake would fail. */
    private static void requirePair(PrivateKey key, X509Certificate certificate) throws SSLException {
        String refusal = "tls-key is not the key of the first certificate in tls-cert";
        try {
            var signature =
                    Signature.getInstance(key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            if (!signature.verify(signed)) {
                throw new SSLException(refusal);
            }
        } catch (GeneralSecurityException e) {
            throw new SSLException(refusal + ": " + e.getMessage());
        }
    }

    private static SslContext currentContext(PrivateKey key, X509Certificate[] chain) {
        try {
            Optional<RsaSigner> signer = RsaSigner.of(key);
            // Netty ignores a signing method if the context also has a key.
            SslContext context = build(
                    signer.isPresent()
                            ? SslContextBuilder.forServer(OpenSslX509KeyManagerFactory.newKeyless(chain))
                                    .option(OpenSslContextOption.PRIVATE_KEY_METHOD, signer.get())
                            : SslContextBuilder.forServer(key, chain),
                    "TLSv1.3");
            // Only in TLS 1.3 does a resumed session get fresh keys. Given no key for tickets, BoringSSL makes and
            // rotates its own.
            if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
                sessions.setTicketKeys();
            }
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "cannot use tls-key: " + e.getMessage(), e);
        }
    }

    private static SslContext build(SslContextBuilder builder, String protocol) throws SSLException {
        if (OpenSsl.isAvailable()) {
            // Left alone, it would compress the certificate anew for each client, to save under 1 kB.
            builder.sslProvider(SslProvider.OPENSSL_REFCNT)
                    .option(
                            OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                            OpenSslCertificateCompressionConfig.newBuilder().build());
        }
        return builder.protocols(protocol).build();
    }

    private @Nullable Begun begin(byte[] hello, ByteBufAllocator allocator) {
        long stamp = identityInUse.readLock();
        try {
            return begin(identity, hello, allocator);
        } finally {
            identityInUse.unlockRead(stamp);
        }
    }

    private static @Nullable Begun begin(Identity identity, byte[] hello, ByteBufAllocator allocator) {
        for (SslContext context : List.of(identity.current().join(), identity.older())) {
            SslHandler handler = context.newHandler(allocator);
            try {
                return new Begun(handler, answer(handler.engine(), ByteBuffer.wrap(hello)));
            } catch (SSLException refused) {
                ReferenceCountUtil.release(handler.engine());
                LoggerFactory.getLogger(PortTls.class).debug("A handshake failed", refused);
            }
        }
        return null;
    }

    private static byte[] answer(SSLEngine engine, ByteBuffer hello) throws SSLException {
        var answer = new ByteArrayOutputStream();
        var part = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        engine.unwrap(hello, part);
        while (!engine.isOutboundDone()) {
            switch (engine.getHandshakeStatus()) {
                case NEED_TASK -> {
                    for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
                        task.run();
                    }
                    engine.unwrap(hello, part.clear());
                }
                case NEED_WRAP -> {
                    engine.wrap(ByteBuffer.allocate(0), part.clear());
                    answer.write(part.array(), 0, part.position());
                }
                default -> {
                    byte[] records = answer.toByteArray();
                    if (records.length > 0 && records[0] != HANDSHAKE_RECORD) {
                        throw new SSLException("the handshake was answered with an alert");
                    }
                    return records;
                }
            }
        }
        throw new SSLException("the handshake was refused");
    }

    /** Gathers the first record, and gives way to the {@link SslHandler} that has answered it. */
    private final class FirstMessage extends ByteToMessageDecoder {
        private boolean handedOver;

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            if (handedOver) {
                // A client may follow its first record with a few bytes, but then it has to wait for the answer.
                if (in.readableBytes() > 1 << 16) {
                    context.close();
                }
            } else if (in.getByte(in.readerIndex()) != HANDSHAKE_RECORD) {
                context.close();
            } else if (in.readableBytes() >= RECORD_HEADER_BYTES) {
                int length = RECORD_HEADER_BYTES + in.getUnsignedShort(in.readerIndex() + 3);
                if (in.readableBytes() >= length) {
                    handedOver = true;
                    context.channel().attr(Connections.SHAKING_HANDS).set(System.nanoTime());
                    handOver(context, ByteBufUtil.getBytes(in.readSlice(length)));
                }
            }
        }

        private void handOver(ChannelHandlerContext context, byte[] hello) {
            // The first message is not encrypted. A false match would only move one connection up the queue.
            Executor turn = new String(hello, ISO_8859_1).contains(Tls.PEER_PROTOCOL) ? queue::executeForPeer : queue;
            try {
                CompletableFuture.supplyAsync(
                                () -> context.channel().isActive() ? begin(hello, context.alloc()) : null, turn)
                        .whenCompleteAsync((begun, _) -> carryOn(context, begun), context.executor());
            } catch (RejectedExecutionException full) {
                context.close();
            }
        }

        private void carryOn(ChannelHandlerContext context, @Nullable Begun begun) {
            if (begun == null) {
                context.close();
            } else if (!context.channel().isActive()) {
                ReferenceCountUtil.release(begun.handler().engine());
            } else {
                context.writeAndFlush(Unpooled.wrappedBuffer(begun.answer()));
                if (context.isRemoved()) {
                    ReferenceCountUtil.release(begun.handler().engine());
                } else {
                    context.pipeline().replace(this, "ssl", begun.handler());
                }
            }
        }
    }
}
