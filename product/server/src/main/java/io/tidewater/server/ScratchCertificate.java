package io.tidewater.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.HexFormat;

/**
 * A self-signed certificate for 127.0.0.1, with its key, both as PEM text. The warm-up needs one to practise TLS, because the
 * node's own certificate names another host. The JDK has no public way to make one, so this writes the few fields of X.509 itself.
 */
record ScratchCertificate(String certificate, String key) {
    private static final int SEQUENCE = 0x30;
    private static final int BIT_STRING = 0x03;
    private static final int GENERALIZED_TIME = 0x18;

    private static final String VERSION_3_AND_SERIAL_1 = "a003020102" + "020101";
    private static final String SHA256_WITH_RSA = "300d06092a864886f70d01010b0500";
    private static final String COMMON_NAME_SCRATCH = "30123110300e06035504030c07" + "73637261746368";
    private static final String ALTERNATIVE_NAME_LOOPBACK = "a3133011300f0603551d11040830068704" + "7f000001";
    private static final Duration LIFE = Duration.ofDays(1);

    static ScratchCertificate make() {
        try {
            var generator = KeyPairGenerator.getInstance("RSA");
            generator.initialize(2048);
            KeyPair keys = generator.generateKeyPair();
            Instant now = Instant.now();
            byte[] content = element(
                    SEQUENCE,
                    bytes(VERSION_3_AND_SERIAL_1 + SHA256_WITH_RSA + COMMON_NAME_SCRATCH),
                    element(SEQUENCE, time(now.minus(LIFE)), time(now.plus(LIFE))),
                    bytes(COMMON_NAME_SCRATCH),
                    keys.getPublic().getEncoded(),
                    bytes(ALTERNATIVE_NAME_LOOPBACK));
            var signer = Signature.getInstance("SHA256withRSA");
            signer.initSign(keys.getPrivate());
            signer.update(content);
            byte[] signed =
                    element(SEQUENCE, content, bytes(SHA256_WITH_RSA), element(BIT_STRING, new byte[1], signer.sign()));
            return new ScratchCertificate(
                    pem("CERTIFICATE", signed),
                    pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has RSA", e);
        }
    }

    private static byte[] time(Instant when) {
        String text = DateTimeFormatter.ofPattern("uuuuMMddHHmmss'Z'").format(when.atOffset(ZoneOffset.UTC));
        return element(GENERALIZED_TIME, text.getBytes(US_ASCII));
    }

    /** One DER element: its tag, the length of its parts in the shortest form, and the parts. */
    private static byte[] element(int tag, byte[]... parts) {
        var content = new ByteArrayOutputStream();
        for (byte[] part : parts) {
            content.writeBytes(part);
        }
        int length = content.size();
        String form = length < 0x80 ? "%02x%02x" : length < 0x100 ? "%02x81%02x" : "%02x82%04x";
        var element = new ByteArrayOutputStream();
        element.writeBytes(bytes(form.formatted(tag, length)));
        element.writeBytes(content.toByteArray());
        return element.toByteArray();
    }

    private static byte[] bytes(String hex) {
        return HexFormat.of().parseHex(hex);
    }

    private static String pem(String label, byte[] der) {
        String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN " + label + "-----\n" + lines + "\n-----END " + label + "-----\n";
    }
}
