package io.tidewater.server.catalog;

import io.tidewater.server.http.Exchange;
import java.util.Arrays;
import java.util.Objects;

/** The ways in which a reader can ask the catalog for access to a table's files. */
enum Delegation {
    REMOTE_SIGNING("remote-signing"),
    VENDED_CREDENTIALS("vended-credentials");

    private final String word;

    Delegation(String word) {
        this.word = word;
    }

    boolean isAskedBy(Exchange exchange) {
        String wanted = Objects.requireNonNullElse(exchange.header("X-Iceberg-Access-Delegation"), "");
        return Arrays.stream(wanted.split(",")).map(String::strip).anyMatch(word::equals);
    }
}
