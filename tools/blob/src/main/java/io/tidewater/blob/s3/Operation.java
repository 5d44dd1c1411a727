package io.tidewater.blob.s3;

import io.tidewater.blob.disk.Content;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A request that has been understood and received in full, but has had no effect yet.
 *
 * @param rateCost how many requests it counts as against the bucket's rate limit
 * @param content its body, which closing discards unless the action has stored it
 */
public record Operation(
        Verb verb,
        int rateCost,
        boolean conditional,
        @Nullable Content content,
        Action action) implements AutoCloseable {
    /** As S3 bills them: the steps of a multipart upload are PUTs, and a bulk delete is one DELETE. */
    public enum Verb {
        PUT,
        GET,
        HEAD,
        LIST,
        DELETE;

        public boolean writes() {
            return this == PUT || this == DELETE;
        }
    }

    /** The request's effect. It may refuse by throwing an {@link S3Error}. */
    public interface Action {
        S3Reply run() throws IOException;
    }

    Operation(Verb verb, Action action) {
        this(verb, 1, false, null, action);
    }

    public S3Reply run() throws IOException {
        try {
            return action.run();
        } catch (S3Error refusal) {
            return refusal.reply();
        }
    }

    @Override
    public void close() throws IOException {
        if (content != null) {
            content.close();
        }
    }
}
