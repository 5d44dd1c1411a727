package io.tidewater.api.job;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import java.util.List;
import java.util.Optional;

/**
 * A job's {@code namespace.name}, spelt like a table's. The cluster keeps a job as a transaction of an empty table of its own, and each
 * of the job's outputs counts the job's commits in a transaction of the same name.
 */
public record JobName(String namespace, String name) {
    /** The namespace of those empty tables. Each is named for the namespace whose jobs it keeps. */
    public static final String RECORDS = "_jobs";

    public static final String PREFIX = "tidewater-job:";

    public JobName {
        if (!TableName.isValid(namespace + "." + name)) {
            throw invalid();
        }
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static JobName parse(String text) {
        int dot = text.indexOf('.');
        if (dot < 0) {
            throw invalid();
        }
        return new JobName(text.substring(0, dot), text.substring(dot + 1));
    }

    /** A name without a namespace takes that of the job's first input. */
    public static JobName of(String text, List<TableName> inputs) {
        return text.contains(".") || inputs.isEmpty()
                ? parse(text)
                : new JobName(inputs.get(0).namespace(), text);
    }

    /** The job whose transaction has this name, if it is a job's. */
    public static Optional<JobName> ofTransaction(String name) {
        return Optional.of(name)
                .filter(text -> text.startsWith(PREFIX))
                .map(text -> text.substring(PREFIX.length()))
                .filter(TableName::isValid)
                .map(JobName::parse);
    }

    public static TableName recordsOf(String namespace) {
        return new TableName(RECORDS, TableName.requireNamespace(namespace));
    }

    public String transactionName() {
        return PREFIX + this;
    }

    private static TidewaterException invalid() {
        return new TidewaterException(
                ErrorCode.BAD_REQUEST,
                "a job's name is namespace.name, each part of 1 to " + TableName.MAX_PART_LENGTH
                        + " letters, digits, _ or -. The namespace can be left out only when a job with inputs is opened");
    }

    @JsonValue
    @Override
    public String toString() {
        return namespace + "." + name;
    }
}
