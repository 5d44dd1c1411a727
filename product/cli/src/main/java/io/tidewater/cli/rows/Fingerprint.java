package io.tidewater.cli.rows;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;

/** What a load's stream has as its cursor, to say whose rows its offset counts. */
final class Fingerprint {
    private Fingerprint() {}

    static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    static String of(MessageDigest digest) {
        return "sha256:" + HexFormat.of().formatHex(digest.digest());
    }

    /** A single part stands for itself. */
    static String of(List<String> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        MessageDigest digest = newDigest();
        digest.update(String.join("\n", parts).getBytes(StandardCharsets.UTF_8));
        return of(digest);
    }

    /** With the flags that change which rows a file stands for. */
    static String of(List<String> parts, List<String> flags) {
        return (of(parts) + " " + String.join(" ", flags)).strip();
    }
}
