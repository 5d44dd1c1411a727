package io.tidewater.store;

import java.time.Duration;

/** Why a request is sent, which decides how it queues, hedges and retries. */
enum Purpose {
    /** A log write. It skips the queue, and its caller settles failures by reading (rule R1). */
    CREATE(Verb.PUT, 0.95),
    /** A heartbeat or a probe. It skips the queue and is sent once, since a second copy could land on top of newer bytes. */
    OVERWRITE(Verb.PUT, Purpose.NEVER),
    /** A read that a log write waits for. It skips the queue. */
    SETTLE(Verb.GET, 0.95),
    /** A listing that a log write waits for. It skips the queue. */
    SETTLE_LIST(Verb.LIST, 0.97),
    /** Asks whether a bucket can be read. It skips the queue and is sent once. */
    PROBE(Verb.GET, Purpose.NEVER),
    LIST(Verb.LIST, 0.97),
    GET(Verb.GET, 0.95),
    GET_RANGE(Verb.GET, 0.95),
    /** Hedged later than the others, because each hedge takes a place under the rate limit from a waiting upload. */
    UPLOAD(Verb.PUT, 0.98),
    DELETE(Verb.DELETE, Purpose.NEVER);

    enum Verb {
        PUT,
        GET,
        LIST,
        DELETE
    }

    private static final double NEVER = 1;

    final Verb verb;
    /** An attempt is hedged once it has taken longer than this share of its kind. */
    final double hedgeQuantile;

    Purpose(Verb verb, double hedgeQuantile) {
        this.verb = verb;
        this.hedgeQuantile = hedgeQuantile;
    }

    boolean writes() {
        return verb == Verb.PUT || verb == Verb.DELETE;
    }

    boolean queues() {
        return this != CREATE && this != OVERWRITE && this != SETTLE && this != SETTLE_LIST && this != PROBE;
    }

    /** How long it lets later requests pass, unless its caller says when it is due. A takeover reads whole objects. */
    Duration slack() {
        return switch (this) {
            case CREATE, OVERWRITE, SETTLE, SETTLE_LIST, PROBE, LIST, GET -> Duration.ZERO;
            case GET_RANGE -> Duration.ofSeconds(2);
            case UPLOAD -> Due.UNHURRIED;
            case DELETE -> Due.UNHURRIED.multipliedBy(2);
        };
    }

    boolean hedges() {
        return hedgeQuantile < NEVER;
    }

    boolean repeatsAfter(boolean throttled) {
        return this != OVERWRITE && this != PROBE && (throttled || this != CREATE);
    }
}
