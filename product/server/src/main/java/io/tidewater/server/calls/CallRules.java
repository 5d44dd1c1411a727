package io.tidewater.server.calls;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.Limits;
import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.job.JobInput;
import io.tidewater.api.job.JobName;
import io.tidewater.api.job.JobOutput;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Position;
import io.tidewater.api.table.SchemaStep;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableName;
import io.tidewater.api.transaction.Part;
import io.tidewater.api.transaction.TransactionState;
import io.tidewater.api.wire.AppendKind;
import io.tidewater.api.wire.Call;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a call must satisfy whatever the state of the cluster. The protocol never sees one that does not. */
public final class CallRules {

    public static final int MAX_PAGE = 10_000;

    /** Far below overflow, whatever is added to it. */
    private static final long MAX_COUNTER = 1L << 62;

    private static final int MAX_SHORT_TEXT = 512;
    private static final int MAX_CHANGE_TEXT = 1 << 16;
    private static final Pattern UUID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    private CallRules() {}

    /** Fails as {@link ErrorCode#BAD_REQUEST} or {@link ErrorCode#LIMIT_EXCEEDED}, naming the field. */
    public static void check(Call<?> call) {
        if (call instanceof Call.ToTablet<?> toTablet) {
            within("tablet", toTablet.tablet(), 0, Limits.MAX_TABLETS_PER_TABLE - 1);
        }
        switch (call) {
            case Call.Append append -> {
                stream(append.tableId(), append.stream());
                within("token", append.token(), 0, Long.MAX_VALUE);
                within("schema_id", append.schemaId(), 0, Integer.MAX_VALUE);
                checkBatch(append);
            }
            case Call.OpenStream open -> {
                stream(open.tableId(), open.stream());
                name("writer", open.writer(), Limits.MAX_WRITER_ID_LENGTH);
                within("epoch", open.epoch(), 0, Long.MAX_VALUE);
            }
            case Call.DeleteStream delete -> {
                stream(delete.tableId(), delete.stream());
                within("token", delete.token(), 0, Long.MAX_VALUE);
            }
            case Call.OpenTransaction open -> {
                name("name", open.name(), Limits.MAX_STREAM_NAME_LENGTH);
                within("token", open.token(), 1, Long.MAX_VALUE);
                require(
                        JobName.ofTransaction(open.name()).isEmpty(),
                        "that is the name of a job's own transaction. Choose another");
            }
            case Call.CommitParts commit -> {
                tableId(commit.tableId());
                name("name", commit.name(), Limits.MAX_STREAM_NAME_LENGTH);
                within("token", commit.token(), 1, Long.MAX_VALUE);
                within("number", commit.number(), 1, MAX_COUNTER);
                cursor(commit.cursor());
                parts(commit.parts(), commit.replace() == null ? 1 : 0);
                text("replace", commit.replace(), Limits.MAX_FILTER_LENGTH);
            }
            case Call.CommitIfUnchanged checked -> {
                check(checked.commit());
                require(checked.commit().replace() != null, Call.CommitIfUnchanged.NEEDS_REPLACE);
                name("read", checked.read(), 2 * MAX_SHORT_TEXT);
            }
            case Call.DeleteTransaction delete -> {
                tableId(delete.tableId());
                name("name", delete.name(), Limits.MAX_STREAM_NAME_LENGTH);
            }
            case Call.OpenJob open -> within("token", open.token(), 1, Long.MAX_VALUE);
            case Call.ForgetJob forget -> within("token", forget.token(), 1, Long.MAX_VALUE);
            case Call.CommitJob commit -> job(commit);
            case Call.ListJobs list -> TableName.requireNamespace(list.namespace());
            case Call.BeginDelete begin -> delete(begin.id(), begin.where());
            case Call.DeleteRows delete -> {
                delete(delete.id(), delete.where());
                tableId(delete.tableId());
                text("damaged_file", delete.damagedFile(), MAX_CHANGE_TEXT);
                within("schema_id", delete.schemaId(), 0, Integer.MAX_VALUE);
                within("wait_millis", delete.waitMillis(), 0, Limits.MAX_WAIT_MILLIS);
            }
            case Call.CreateTable create -> {
                require(UUID.matcher(create.tableId()).matches(), "table_id must be a UUID in lower case");
                within("tablets", create.tablets(), 1, Limits.MAX_TABLETS_PER_TABLE);
                within("the length of partition_by", create.partitionBy().size(), 0, 32);
                create.partitionBy().forEach(transform -> name("partition_by", transform, MAX_SHORT_TEXT));
                schema(create.schema());
                cursor(create.restoring());
                history(create);
            }
            case Call.AlterTable alter -> {
                tableId(alter.tableId());
                within("from_schema_id", alter.fromSchemaId(), 0, Integer.MAX_VALUE - 1);
                schema(alter.schema());
            }
            case Call.ChangeTable change -> {
                tableId(change.tableId());
                text("change", change.change().toString(), MAX_CHANGE_TEXT);
            }
            case Call.BringColumns bring -> {
                tableId(bring.tableId());
                schema(bring.columns());
            }
            case Call.ListTables list -> {
                within("position", list.position(), 0, HashSpace.SIZE - 1);
                within("limit", list.limit(), 1, MAX_PAGE);
                text("namespace", list.namespace(), MAX_SHORT_TEXT);
                text("containing", list.containing(), MAX_SHORT_TEXT);
            }
            case Call.Watch watch -> {
                tableId(watch.tableId());
                generations(watch.generations());
                text("origin", watch.origin(), MAX_SHORT_TEXT);
                within("wait_millis", watch.waitMillis(), 0, Limits.MAX_WAIT_MILLIS);
            }
            case Call.GetRoutes routes -> {
                within("the length of doubted", routes.doubted().size(), 0, MAX_PAGE);
                within("wait_millis", routes.waitMillis(), 0, Limits.MAX_WAIT_MILLIS);
            }
            case Call.Relay relay -> {
                require(!(relay.call() instanceof Call.Relay), "a relay cannot carry a relay");
                check(relay.call());
            }
            case Call.SplitShard split -> {
                within("position", split.position(), 0, HashSpace.SIZE - 1);
                name("shard", split.shard(), MAX_SHORT_TEXT);
            }
            case Call.Top top -> {
                within("limit", top.limit(), 1, Call.Top.MAX_LIMIT);
                namespaces(top.namespaces());
            }
            case Call.Usage usage -> {
                within("days", usage.days(), 1, Call.Usage.MAX_DAYS);
                namespaces(usage.namespaces());
            }
            case Call.SetDefaultRetention set -> {
                TableName.requireNamespace(set.namespace());
                if (set.retention() != null) {
                    name("column", set.retention().column(), MAX_SHORT_TEXT);
                }
            }
            case Call.ToNamespace<?> to -> TableName.requireNamespace(to.namespace());
            case Call.AdoptWriters adopt -> writers(adopt);
            case Call.ConvertRows convert -> schema(convert.schema());
            case Call.DropTable drop -> {
                tableId(drop.tableId());
                cursor(drop.restoring());
            }
            case Call.FindKey find -> {
                tableId(find.tableId());
                key(find.key());
            }
            case Call.ListStreams list -> tableId(list.tableId());
            case Call.Seal seal -> tableId(seal.tableId());
            case Call.Compact compact -> {
                tableId(compact.tableId());
                if (compact.waitMillis() != null) {
                    within("wait_millis", compact.waitMillis(), 0, Limits.MAX_WAIT_MILLIS);
                }
            }
            case Call.ScanTable scan -> text("version", scan.version(), MAX_SHORT_TEXT);
            case Call.ReadTablet read -> tableId(read.tableId());
            default -> {}
        }
    }

    /** The part of {@link #check} for the fields in which one binding's appends differ. */
    static void checkBatch(Call.Append append) {
        within("offset", append.offset(), 0, MAX_COUNTER);
        within("sequence", append.sequence(), 0, Long.MAX_VALUE);
        cursor(append.cursor());
        if (append.purpose() != null) {
            checkKind(append);
        }
    }

    private static void checkKind(Call.Append append) {
        switch (append.kind()) {
            case AppendKind.Batch _ -> {}
            case AppendKind.Post post -> key(post.key());
            case AppendKind.Commit commit -> {
                boundForHome(append);
                within("token", commit.token(), 1, Long.MAX_VALUE);
            }
            case AppendKind.PartBatch part -> {
                boundForHome(append);
                require(UUID.matcher(part.partId()).matches(), "a part's id must be a UUID in lower case");
                require(append.cursor() == null, "a part has no cursor: give it to the commit");
                within("sequence", part.index(), 0, Integer.MAX_VALUE - 1);
            }
        }
    }

    private static void boundForHome(Call.Append append) {
        require(append.tablet() == 0 && append.offset() == 0, "a transaction's rows have tablet 0 and offset 0");
    }

    private static void key(@Nullable String key) {
        if (key != null) {
            name("Idempotency-Key", key, Limits.MAX_KEY_LENGTH);
        }
    }

    private static void writers(Call.AdoptWriters adopt) {
        tableId(adopt.tableId());
        require(adopt.tablet() == 0 || adopt.transactions().isEmpty(), "only tablet 0 has transactions");
        require(adopt.tablet() == 0 || adopt.committed() == null, "only tablet 0 has parts");
        for (StreamState stream : adopt.streams()) {
            name("name", stream.name(), Limits.MAX_STREAM_NAME_LENGTH);
            within("next_offset", stream.nextOffset(), 0, MAX_COUNTER);
            within("epoch", stream.epoch(), 0, Long.MAX_VALUE);
            cursor(stream.cursor());
        }
        for (TransactionState transaction : adopt.transactions()) {
            name("name", transaction.name(), Limits.MAX_STREAM_NAME_LENGTH);
            within("commits", transaction.commits(), 0, MAX_COUNTER);
            within("rows", transaction.rows(), 0, MAX_COUNTER);
            cursor(transaction.cursor());
        }
        Stream.ofNullable(adopt.keys())
                .flatMap(List::stream)
                .flatMap(key -> Stream.ofNullable(key.schemaId()))
                .forEach(schemaId -> within("schema_id", schemaId, 0, Integer.MAX_VALUE));
    }

    private static void job(Call.CommitJob commit) {
        within("token", commit.token(), 1, Long.MAX_VALUE);
        within("number", commit.number(), 1, MAX_COUNTER);
        within(
                "the number of inputs and outputs",
                commit.inputs().size() + commit.outputs().size(),
                0,
                Limits.MAX_TABLES_PER_JOB);
        var inputs = new HashSet<TableName>();
        for (JobInput input : commit.inputs()) {
            require(inputs.add(input.table()), "the commit names input " + input.table() + " twice");
            require(
                    Position.parse(input.position())
                            .filter(parsed -> parsed.toString().equals(input.position()))
                            .isPresent(),
                    "the position of " + input.table() + " must be a receipt's");
        }
        var outputs = new HashSet<TableName>();
        for (JobOutput output : commit.outputs()) {
            require(outputs.add(output.table()), "the commit names output " + output.table() + " twice");
            require(
                    !output.table().namespace().equals(JobName.RECORDS),
                    output.table() + " keeps jobs, and takes no rows");
            parts(output.parts(), 1);
        }
    }

    private static void parts(List<Part> parts, int fewest) {
        within("the length of parts", parts.size(), fewest, Limits.MAX_PARTS_PER_COMMIT);
        var ids = new HashSet<String>();
        for (Part part : parts) {
            require(UUID.matcher(part.id()).matches(), "a part's id must be a UUID in lower case");
            within("batches", part.batches(), 1, Integer.MAX_VALUE);
            require(ids.add(part.unstamped().id()), "the commit names part " + part + " twice");
        }
    }

    private static void delete(String id, String where) {
        require(UUID.matcher(id).matches(), "a delete's id must be a UUID in lower case");
        name("where", where, Limits.MAX_FILTER_LENGTH);
    }

    private static void stream(String tableId, String stream) {
        tableId(tableId);
        name("stream", stream, Limits.MAX_STREAM_NAME_LENGTH);
    }

    private static void tableId(@Nullable String id) {
        text("table_id", id, MAX_SHORT_TEXT);
    }

    private static void history(Call.CreateTable create) {
        List<SchemaStep> steps = Objects.requireNonNullElse(create.history(), List.of());
        require(steps.isEmpty() || create.restoring() != null, "history needs restoring");
        for (SchemaStep step : steps) {
            Optional.ofNullable(step.schema()).ifPresent(CallRules::schema);
            text("change", String.valueOf(step.change()), MAX_CHANGE_TEXT);
        }
    }

    private static void schema(Schema schema) {
        text("schema", schema.validate().toString(), Integer.MAX_VALUE);
    }

    private static void generations(List<Long> generations) {
        within("the length of generations", generations.size(), 1, Limits.MAX_TABLETS_PER_TABLE);
        generations.forEach(generation -> within("generations", generation, 0, MAX_COUNTER));
    }

    private static void cursor(@Nullable String cursor) {
        // UTF-8 takes at most three bytes for a char.
        if (cursor != null
                && cursor.length() > Limits.MAX_CURSOR_BYTES / 3
                && cursor.getBytes(UTF_8).length > Limits.MAX_CURSOR_BYTES) {
            throw tooLong("cursor", Limits.MAX_CURSOR_BYTES + " bytes");
        }
        text("cursor", cursor, Limits.MAX_CURSOR_BYTES);
    }

    private static void name(String field, String name, int maxLength) {
        if (name.isEmpty()) {
            throw bad(field + " must not be empty");
        }
        text(field, name, maxLength);
    }

    /** JSON can spell half a surrogate pair, which the log's UTF-8 cannot hold. */
    private static void text(String field, @Nullable String text, int maxLength) {
        if (text == null) {
            return;
        }
        if (text.length() > maxLength) {
            throw tooLong(field, maxLength + " characters");
        }
        for (int i = 0; i < text.length(); ) {
            int codePoint = text.codePointAt(i);
            if (Character.MIN_SURROGATE <= codePoint && codePoint <= Character.MAX_SURROGATE) {
                throw bad(field + " is not valid Unicode");
            }
            i += Character.charCount(codePoint);
        }
    }

    private static void within(String field, long value, long least, long most) {
        if (value < least) {
            throw bad(field + " is " + value + ", and must be at least " + least);
        } else if (value > most) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED, field + " is " + value + ", and the limit is " + most);
        }
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw bad(otherwise);
        }
    }

    private static TidewaterException tooLong(String field, String limit) {
        return new TidewaterException(ErrorCode.LIMIT_EXCEEDED, field + " is longer than the limit of " + limit);
    }

    private static TidewaterException bad(String message) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, message);
    }

    private static void namespaces(@Nullable List<String> wanted) {
        if (wanted != null) {
            within("the length of namespaces", wanted.size(), 1, MAX_PAGE);
            wanted.forEach(TableName::requireNamespace);
        }
    }
}
