package io.tidewater.bench.rig;

import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.client.http.HttpTransport;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** Asks nodes what they know, and gives up quickly on one that is dead or frozen. Thread-safe. */
public final class Probe implements AutoCloseable {
    private static final long PATIENCE_MILLIS = 400;

    private final HttpTransport transport;

    public Probe(HttpOptions options) {
        transport = new HttpTransport(options);
    }

    /** The answer of the first of these nodes to give one. */
    public Optional<Reply.Status> status(List<String> urls) {
        for (String url : urls) {
            try {
                List<Reply> replies = transport
                        .send(url, List.of(new Call.GetStatus()))
                        .orTimeout(PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                        .join();
                if (replies.getFirst() instanceof Reply.Status status) {
                    return Optional.of(status);
                }
            } catch (CompletionException _) {
                // The next node may answer.
            }
        }
        return Optional.empty();
    }

    @Override
    public void close() {
        transport.close();
    }
}
