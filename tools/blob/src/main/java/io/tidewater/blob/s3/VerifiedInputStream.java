package io.tidewater.blob.s3;

import io.tidewater.store.s3.SigningKey;
import java.io.IOException;
import java.io.InputStream;
import java.security.DigestInputStream;
import java.util.HexFormat;

/** A body that fails at its end unless it has the SHA-256 that the request's signature covers. */
final class VerifiedInputStream extends DigestInputStream {
    private final String expectedHex;
    private boolean verified;

    VerifiedInputStream(InputStream body, String expectedHex) {
        super(body, SigningKey.newSha256());
        this.expectedHex = expectedHex;
    }

    @Override
    public int read() throws IOException {
        return verifyAtEnd(super.read());
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        return verifyAtEnd(super.read(into, offset, length));
    }

    private int verifyAtEnd(int result) {
        if (result < 0 && !verified) {
            if (!HexFormat.of().formatHex(digest.digest()).equalsIgnoreCase(expectedHex)) {
                throw new S3Error(400, "XAmzContentSHA256Mismatch", "The body does not have the declared SHA-256.");
            }
            verified = true;
        }
        return result;
    }
}
