package io.tidewater.store.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Optional;

/**
 * Reads the code of an error in the form that S3 usually gives it. Every log write comes with a look for an object that is not there,
 * and setting up an XML parser for that 404 cost more than the request. Pure.
 */
final class PlainError {
    private static final String START = "<Error><Code>";
    private static final String END = "</Error>";

    private PlainError() {}

    /** Nothing unless the body is a whole {@code Error} whose children hold only text, and whose first is the code. */
    static Optional<String> codeOf(byte[] body) {
        String text = new String(body, ISO_8859_1).stripTrailing();
        int at = text.startsWith("<?xml ") ? text.indexOf("?>") + 2 : 0;
        while (at < text.length() && (text.charAt(at) == '\n' || text.charAt(at) == '\r')) {
            at++;
        }
        if (!text.startsWith(START, at) || !text.endsWith(END)) {
            return Optional.empty();
        }
        int codeAt = at + START.length();
        at += "<Error>".length();
        while (at >= 0 && at < text.length() - END.length()) {
            at = afterElement(text, at);
        }
        String code = text.substring(codeAt, text.indexOf('<', codeAt));
        return at == text.length() - END.length() && code.indexOf('&') < 0 ? Optional.of(code) : Optional.empty();
    }

    /** Where {@code <Name>text</Name>} ends if it starts here, or else -1. */
    private static int afterElement(String text, int at) {
        int content = text.indexOf('>', at) + 1;
        int close = text.indexOf('<', at + 1);
        int name = content - at - 1;
        boolean closed = text.charAt(at) == '<'
                && close >= content
                && text.startsWith("</", close)
                && text.regionMatches(close + 2, text, at + 1, name);
        return closed ? close + 2 + name : -1;
    }
}
