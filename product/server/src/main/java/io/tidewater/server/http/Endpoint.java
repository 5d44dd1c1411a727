package io.tidewater.server.http;

import io.tidewater.api.wire.Reply;
import java.util.List;
import java.util.function.Function;

/**
 * One method on one path.
 *
 * @param path a segment in braces matches any one segment, and a last {@code *} matches all the rest
 * @param refusal how its failures are written
 */
public record Endpoint(
        String method, String path, Handler handler, Entry entry, Function<Reply.Failure, Answer> refusal) {
    public static final String ANY_METHOD = "*";

    /** What a request goes through before its handler. */
    public enum Entry {
        /** Its sender is checked, and its body is read within the node's budgets. */
        COUNTED,
        /** The same for a handler that inflates a gzipped body. */
        GZIP_TOO,
        /** Its sender is checked. No body is read, and it is served however full the node is. */
        UNCOUNTED,
        /** The same for any sender. Only for what says nothing of any table. */
        OPEN
    }

    public static Endpoint of(String method, String path, Handler handler) {
        return new Endpoint(method, path, handler, Entry.COUNTED, Endpoint::plainRefusal);
    }

    public Endpoint withoutToken() {
        return new Endpoint(method, path, handler, Entry.OPEN, refusal);
    }

    public Endpoint takingGzip() {
        return new Endpoint(method, path, handler, Entry.GZIP_TOO, refusal);
    }

    public Endpoint evenWhenBusy() {
        return new Endpoint(method, path, handler, Entry.UNCOUNTED, refusal);
    }

    public Endpoint refusingAs(Function<Reply.Failure, Answer> style) {
        return new Endpoint(method, path, handler, entry, style);
    }

    static Answer plainRefusal(Reply.Failure failure) {
        return Answer.json(failure.code().httpStatus(), failure);
    }

    List<String> segments() {
        return List.of(path.split("/", -1));
    }
}
