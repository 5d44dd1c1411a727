package io.tidewater.core.shard.state;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.rows.BatchDigest;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.format.record.Outcome;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** What a table's renames and drops mean for rows that come in an earlier schema. It lasts until the next schema. */
public final class FormerSchemas {
    private final TableDefinition table;

    /** Every append asks for it, and the definition would have to look into two more objects. */
    private final int newestId;

    private final Map<Integer, Optional<Outcome.Refused>> obstacles = new HashMap<>();
    private final Map<Integer, Optional<Outcome.Refused>> obstaclesToNewRows = new HashMap<>();

    FormerSchemas(TableDefinition table) {
        this.table = table;
        this.newestId = table.schemaId();
    }

    /** Why logged rows in this schema are not stored, if they are not. Every release must judge that alike. */
    public Optional<Outcome.Refused> refusalFor(int schemaId) {
        return schemaId >= newestId
                ? Optional.empty()
                : obstacles.computeIfAbsent(
                        schemaId,
                        _ -> table.history().replacedNameInALog(schemaId).map(this::refusalFor));
    }

    /** Why new rows in this schema may not be stored, if they may not. No replay asks this. */
    public Optional<Outcome.Refused> refusalForNewRows(int schemaId) {
        return schemaId >= newestId
                ? Optional.empty()
                : obstaclesToNewRows.computeIfAbsent(
                        schemaId, _ -> table.history().replacedName(schemaId).map(this::refusalFor));
    }

    /** Compares two hashes of rows. The same rows may have other hashes after a drop, and other low halves after a widening. */
    DuplicateVerdict compare(int oneId, long one, int otherId, long other) {
        if (one == other || oneId == otherId) {
            return one == other ? DuplicateVerdict.SAME : DuplicateVerdict.OTHER;
        }
        int later = Math.max(oneId, otherId);
        if (later > table.schemaId() || table.history().dropsBetween(oneId, otherId)) {
            return DuplicateVerdict.UNKNOWN;
        }
        boolean widened =
                table.schemas().get(later).widensAFloatOf(table.schemas().get(Math.min(oneId, otherId)));
        return BatchDigest.differ(one, other, !widened) ? DuplicateVerdict.OTHER : DuplicateVerdict.UNKNOWN;
    }

    private Outcome.Refused refusalFor(String name) {
        return new Outcome.Refused(
                ErrorCode.SCHEMA_CONFLICT,
                "column " + Lexer.show(name) + " of " + table.name()
                        + " was dropped after this writer was opened, and another column now has its name. The rows were not stored: open the writer again");
    }
}
