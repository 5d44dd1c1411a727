package io.tidewater.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Throwaway tokens and a self-signed RSA-2048 certificate for loopback, in a directory that only this user can read. */
public final class Credentials {
    private static final String ALIAS = "tidewater";

    /** The format demands one. The directory's permissions are what guards the key. */
    private static final String PASSWORD = "throwaway";

    private final Path dir;
    private final String token = UUID.randomUUID().toString();
    private final KeyStore keys;

    /** Replaces any that are in {@code dir}. */
    public Credentials(Path dir) {
        this.dir = dir;
        try {
            Files.createDirectories(dir);
            Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwx------"));
            generateKey();
            keys = KeyStore.getInstance(keyStore().toFile(), PASSWORD.toCharArray());
            writePem(certificate(), "CERTIFICATE", keys.getCertificate(ALIAS).getEncoded());
            writePem(
                    key(),
                    "PRIVATE KEY",
                    keys.getKey(ALIAS, PASSWORD.toCharArray()).getEncoded());
            Files.writeString(tokens(), "node * %s\nadmin * %s\n".formatted(UUID.randomUUID(), token));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot read what keytool wrote", e);
        }
    }

    /** It may do anything but speak as a node. */
    public String token() {
        return token;
    }

    public Path certificate() {
        return dir.resolve("cert.pem");
    }

    /** Shows this certificate, and trusts no other. */
    public SSLContext context() {
        try {
            var shown = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            shown.init(keys, PASSWORD.toCharArray());
            var trusted = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trusted.init(keys);
            var context = SSLContext.getInstance("TLS");
            context.init(shown.getKeyManagers(), trusted.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has TLS", e);
        }
    }

    Path key() {
        return dir.resolve("key.pem");
    }

    Map<String, String> nodeSettings() {
        return Map.of(
                "tokens-file", tokens().toString(),
                "tls-cert", certificate().toString(),
                "tls-key", key().toString(),
                "tls-ca", certificate().toString());
    }

    /** A node checks the store's certificate against its JVM's authorities. */
    List<String> trustFlags() {
        return List.of("-Djavax.net.ssl.trustStore=" + keyStore(), "-Djavax.net.ssl.trustStorePassword=" + PASSWORD);
    }

    private Path tokens() {
        return dir.resolve("tokens");
    }

    private Path keyStore() {
        return dir.resolve("keys.p12");
    }

    private void generateKey() throws IOException {
        Files.deleteIfExists(keyStore());
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keystore",
                        keyStore().toString(),
                        "-storepass",
                        PASSWORD,
                        "-alias",
                        ALIAS,
                        "-keyalg",
                        "RSA",
                        "-keysize",
                        "2048",
                        "-dname",
                        "CN=tidewater",
                        "-ext",
                        "san=ip:" + LocalCluster.HOST)
                .redirectErrorStream(true)
                .start();
        String said = new String(keytool.getInputStream().readAllBytes(), UTF_8);
        if (keytool.onExit().join().exitValue() != 0) {
            throw new IOException("keytool failed: " + said);
        }
    }

    private static void writePem(Path file, String label, byte[] der) throws IOException {
        String lines = Base64.getMimeEncoder(64, "\n".getBytes(US_ASCII)).encodeToString(der);
        Files.writeString(file, "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, lines, label));
    }
}
