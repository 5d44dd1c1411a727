package io.tidewater.store.http;

import java.time.Duration;
import java.time.Instant;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@code Authorization} header for a store that takes OAuth tokens. A token is replaced once half its life has passed. Thread-safe. */
public final class BearerTokens {
    /** What a token service gives. */
    public record Token(String value, Instant expiry) {
        @Override
        public String toString() {
            return "a token until " + expiry;
        }
    }

    private final Supplier<Token> service;
    private final FreshCredentials<String> fresh;
    private @Nullable String header;
    private Instant due = Instant.MIN;

    /** Blocks for the first token, and throws if there is none. */
    public BearerTokens(Supplier<Token> service, Duration lookEvery) {
        this.service = service;
        this.fresh = new FreshCredentials<>(this::renewedIfDue, lookEvery);
    }

    /** Never waits. */
    public String header() {
        return fresh.current();
    }

    private synchronized String renewedIfDue() {
        Instant now = Instant.now();
        if (header == null || !now.isBefore(due)) {
            Token token = service.get();
            String next = "Bearer " + token.value().strip();
            RequestHead.requireSendable("authorization", next);
            header = next;
            due = now.plusSeconds((token.expiry().getEpochSecond() - now.getEpochSecond()) / 2);
        }
        return header;
    }
}
