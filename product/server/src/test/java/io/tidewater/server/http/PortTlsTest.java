package io.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509KeyManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A port with an RSA key, whose signatures come from another library than the rest of TLS. It echoes what it is sent. */
@Timeout(60)
class PortTlsTest {
    private static final char[] PASSWORD = "password".toCharArray();

    private static KeyStore keys;
    private static PortTls tls;
    private static EventLoopGroup loop;
    private static InetSocketAddress address;

    @BeforeAll
    static void listen(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("keys.p12");
        var command = new ArrayList<>(
                List.of(System.getProperty("java.home") + "/bin/keytool", "-keystore", file.toString()));
        command.addAll(List.of(
                "-genkeypair -alias node -keyalg RSA -keysize 2048 -dname CN=node -storepass password".split(" ", -1)));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        keys = KeyStore.getInstance(file.toFile(), PASSWORD);
        var managers = KeyManagerFactory.getInstance("SunX509");
        managers.init(keys, PASSWORD);
        tls = new PortTls((X509KeyManager) managers.getKeyManagers()[0], 1);
        tls.open();
        loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        address = (InetSocketAddress) new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(tls.newHandler(), new ChannelInboundHandlerAdapter() {
                            @Override
                            public void channelRead(ChannelHandlerContext context, Object bytes) {
                                context.writeAndFlush(bytes);
                            }
                        });
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel()
                .localAddress();
    }

    @AfterAll
    static void stop() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        tls.close();
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
    void theQuickerLibraryLoads() throws Exception {
        assertThat(RsaSigner.of((PrivateKey) keys.getKey("node", PASSWORD))).isPresent();
    }

    @ParameterizedTest
    @CsvSource({
        "TLSv1.3, rsa_pss_rsae_sha256",
        "TLSv1.3, rsa_pss_rsae_sha384",
        "TLSv1.3, rsa_pss_rsae_sha512",
        "TLSv1.2, rsa_pkcs1_sha256"
    })
    void aClientMayAskForAnySignature(String protocol, String scheme) throws Exception {
        assertThat(echo(newClient(), protocol, scheme).getProtocol()).isEqualTo(protocol);
    }

    @Test
    void aSessionIsResumed() throws Exception {
        SSLContext client = newClient();
        long began = echo(client, "TLSv1.3", "rsa_pss_rsae_sha256").getCreationTime();
        Thread.sleep(2);

        assertThat(echo(client, "TLSv1.3", "rsa_pss_rsae_sha256").getCreationTime())
                .isEqualTo(began);
    }

    private static SSLContext newClient() throws Exception {
        var trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(keys);
        var client = SSLContext.getInstance("TLS");
        client.init(null, trust.getTrustManagers(), null);
        return client;
    }

    private static SSLSession echo(SSLContext client, String protocol, String scheme) throws Exception {
        try (var socket = (SSLSocket) client.getSocketFactory().createSocket(address.getAddress(), address.getPort())) {
            var asked = socket.getSSLParameters();
            asked.setProtocols(new String[] {protocol});
            asked.setSignatureSchemes(new String[] {scheme});
            socket.setSSLParameters(asked);
            socket.getOutputStream().write(7);
            assertThat(socket.getInputStream().read()).isEqualTo(7);
            return socket.getSession();
        }
    }
}
