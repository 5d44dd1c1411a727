package io.tidewater.protocol.frame;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.AppendKind;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.RowFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The version of the protocol on one connection. A client names the newest that it speaks in a header of the upgrade, and the node
 * says in its {@code hello} which it has chosen. Nodes of release 0.4 ignore the header, and speak version 1.
 */
public enum ProtocolVersion {
    /** Acknowledges a batch whose place is taken even if it cannot compare the rows, and marks that reply as unverified. */
    V1(1),

    /** Acknowledges only what is proved to be stored, and has each part's native batch name the hash of its schema. */
    V2(2);

    public static final String HEADER = "Tidewater-Protocol";
    public static final ProtocolVersion NEWEST = V2;

    private static final Pattern NUMBER = Pattern.compile("[1-9][0-9]{0,8}");
    private static final Reply.Failure NO_SCHEMA_HASH = Reply.Failure.of(
            ErrorCode.BAD_REQUEST,
            "a part's batch in the native encoding needs schema_hash, as describing the table gave it");

    private final int number;

    ProtocolVersion(int number) {
        this.number = number;
    }

    public int number() {
        return number;
    }

    /** The version for a client that sent this header, or none. */
    public static ProtocolVersion chosenFor(@Nullable String header) {
        if (header == null) {
            return V1;
        }
        if (!NUMBER.matcher(header).matches()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, HEADER + " must be a version's number, such as " + NEWEST.number());
        }
        return Integer.parseInt(header) == V1.number ? V1 : NEWEST;
    }

    /** The frame, or its refusal if a client of this version may not send it. A peer relays calls of every version, so it is not asked. */
    public Frame fromClient(Frame frame) {
        if (this != V1 && frame instanceof Frame.Bind bind && lacksSchemaHash(bind.shared())) {
            return new Frame.Invalid(bind.stream(), true, NO_SCHEMA_HASH);
        }
        if (this != V1 && frame instanceof Frame.Request request && lacksSchemaHash(request.call())) {
            return new Frame.Invalid(request.id(), false, NO_SCHEMA_HASH);
        }
        return frame;
    }

    private static boolean lacksSchemaHash(Call<?> call) {
        return call instanceof Call.Append append
                && append.kind() instanceof AppendKind.PartBatch part
                && part.schemaHash() == null
                && (append.format() == RowFormat.NATIVE || append.format() == RowFormat.NATIVE_DOUBLES);
    }

    /** The frame as a client of this version must get it. */
    public Frame toClient(Frame frame) {
        if (this == V1) {
            return frame;
        }
        if (frame instanceof Frame.Answer answer
                && answer.reply() instanceof Reply.Appended appended
                && appended.unverified() != null) {
            return new Frame.Answer(answer.id(), appended.asFailure());
        }
        return frame instanceof Frame.Hello hello
                ? new Frame.Hello(hello.node(), hello.allowance(), hello.routes(), number())
                : frame;
    }

    /**
     * Undoes {@link #toClient} for the library, whose writers never send other rows to a place that they have used. For them, a place
     * that was filled under their own token is proof.
     */
    public static Reply fromNode(Reply reply) {
        return reply instanceof Reply.Failure failure
                        && failure.code() == ErrorCode.COMMIT_FORGOTTEN
                        && failure.nextOffset() != null
                ? new Reply.Appended(failure.nextOffset(), true, null)
                : reply;
    }
}
