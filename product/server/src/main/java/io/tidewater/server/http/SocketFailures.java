package io.tidewater.server.http;

import io.tidewater.api.error.Defects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why a connection ended. Anyone can break one, so only a fault of the node's own is worth a warning. */
public final class SocketFailures {
    private static final Logger LOG = LoggerFactory.getLogger(SocketFailures.class);

    private SocketFailures() {}

    public static void log(Throwable failure) {
        if (Defects.isDefect(failure)) {
            LOG.warn("A connection failed unexpectedly", failure);
        } else {
            LOG.debug("A connection failed", failure);
        }
    }
}
