package io.tidewater.core.format.record;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.transaction.TransactionState;

/** What applying a {@link LogRecord} came to. It is never stored or sent: the call that logged the record makes the reply. */
public sealed interface Outcome {
    Outcome DONE = new Done(false);

    /**
     * The record has taken effect, now or as an earlier copy.
     *
     * @param unverified whether it is a batch that only its offsets make a copy
     */
    record Done(boolean unverified) implements Outcome {}

    record Opened(StreamState stream) implements Outcome {}

    /** A transaction's name just after the record, whether or not that has changed its holder. */
    record Held(TransactionState transaction, TableDefinition table) implements Outcome {}

    /** The tablet is sealed through {@code generation}. */
    record Sealed(String tableId, int tablets, long generation) implements Outcome {}

    /** The record stays in the log, and has changed nothing. */
    record Refused(ErrorCode code, String message) implements Outcome {
        public TidewaterException toException() {
            return new TidewaterException(code, message);
        }
    }
}
