package io.tidewater.lake.object;

import io.tidewater.api.bytes.Body;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.format.Checksums;
import io.tidewater.core.port.Lake.Upload;
import java.util.HexFormat;

/**
 * Keys that carry their object's checksum: {@code <stem>-<crc32c>.<extension>}. Iceberg's formats have no place for a
 * checksum of a whole file, but whoever refers to a file holds its key.
 */
public final class CheckedKeys {
    private CheckedKeys() {}

    /** Names the bytes. The extension starts with a dot and has no hyphen. */
    public static Upload name(String stem, String extension, byte[] bytes) {
        return name(stem, extension, Body.of(bytes));
    }

    public static Upload name(String stem, String extension, Body body) {
        return new Upload(stem + '-' + HexFormat.of().toHexDigits(body.checksum()) + extension, body);
    }

    /** The bytes, if they are the ones that the key was made for. */
    public static byte[] verify(String key, byte[] bytes) {
        if (!key.startsWith(checksum(bytes), key.lastIndexOf('-') + 1)) {
            throw new TidewaterException(
                    ErrorCode.CORRUPT, "object " + key + " is damaged: it does not have the checksum in its name");
        }
        return bytes;
    }

    private static String checksum(byte[] bytes) {
        return HexFormat.of().toHexDigits(Checksums.crc32c(bytes, 0, bytes.length));
    }
}
