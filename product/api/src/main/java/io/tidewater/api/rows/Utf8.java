package io.tidewater.api.rows;

/** Checks text in place. The JDK's decoder would need buffers for each of a batch's strings. */
final class Utf8 {
    private static final long HIGH_BITS = 0x8080808080808080L;

    private Utf8() {}

    static boolean isAscii(byte[] bytes, int from, int to) {
        long seen = 0;
        int at = from;
        for (; at <= to - 8; at += 8) {
            seen |= LittleEndian.getLong(bytes, at);
        }
        if (to >= 8) {
            // The last few bytes in one read, since a loop over them would end where the processor does not expect.
            seen |= LittleEndian.getLong(bytes, to - 8) & ~(-1L >>> (8 * (to - at)));
        } else {
            for (; at < to; at++) {
                seen |= bytes[at];
            }
        }
        return (seen & HIGH_BITS) == 0;
    }

    /** Whether the bytes are well-formed: no overlong form, no surrogate, nothing above U+10FFFF. */
    static boolean isValid(byte[] bytes, int from, int to) {
        for (int at = from; at < to; ) {
            int lead = bytes[at++] & 0xFF;
            if (lead < 0x80) {
                continue;
            }
            int following = lead >= 0xF0 ? 3 : lead >= 0xE0 ? 2 : 1;
            if (lead < 0xC2 || lead > 0xF4 || to - at < following) {
                return false;
            }
            int low = lead == 0xE0 ? 0xA0 : lead == 0xF0 ? 0x90 : 0x80;
            int high = lead == 0xED ? 0x9F : lead == 0xF4 ? 0x8F : 0xBF;
            for (; following > 0; following--) {
                int next = bytes[at++] & 0xFF;
                if (next < low || next > high) {
                    return false;
                }
                low = 0x80;
                high = 0xBF;
            }
        }
        return true;
    }

    /** Refuses half a surrogate pair, which {@code getBytes} would silently turn into a question mark. */
    static void checkEncodable(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i)) && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
                throw new BadRowException("the text holds half of a surrogate pair, which is not Unicode");
            }
        }
    }
}
