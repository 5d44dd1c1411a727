package io.tidewater.core.port;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableDefinition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One step from a version of a base table to the next. A table's changes take turns at its home. Each is worked out against
 * the version that is current in its turn, and published by one record that is valid only on that parent (rule R9).
 *
 * <p>So a change conflicts only with what was published between its making and its turn:
 *
 * <table>
 *   <caption>What happens to a change, by what overtook it</caption>
 *   <tr><th></th><th>an append or a commit</th><th>an alter</th><th>a replace</th></tr>
 *   <tr><th>{@link Append}</th><td>follows on</td><td>goes ahead</td><td>goes ahead</td></tr>
 *   <tr><th>{@link Alter}</th><td>goes ahead</td><td>is dropped</td><td>goes ahead</td></tr>
 *   <tr><th>{@link Replace}</th><td>goes ahead</td><td>is given up if its files were listed again</td><td>fails</td></tr>
 *   <tr><th>{@link Commit}</th><td>goes ahead, unless it was that one</td><td>goes ahead</td><td>goes ahead</td></tr>
 * </table>
 *
 * <p>A new kind adds its row and column here. The switches over this type have no default, so the compiler finds the rest.
 */
public sealed interface TableChange {
    /**
     * Adds rows, as an {@code append} snapshot whose summary names their generations.
     *
     * @param merges each must directly follow its tablet's last, in the parent or in this list
     */
    record Append(List<Merge> merges) implements TableChange {}

    /**
     * Adds a transaction's staged files, as one {@code append} snapshot. Its record is refused if its holder has been
     * fenced, or one of its parts has gone.
     *
     * @param batches each reads one staged batch's files, since all of them together need not fit in memory
     * @param replaces what the same version removes first
     */
    record Commit(
            List<Supplier<CompletableFuture<List<DataFile>>>> batches,
            @Nullable Replacement replaces) implements TableChange {
        public Commit(List<Supplier<CompletableFuture<List<DataFile>>>> batches) {
            this(batches, null);
        }
    }

    /**
     * The rows that a commit takes the place of. Whatever files are still to be split in its turn hold up the table's other changes.
     *
     * @param where the filter as it was written, which followers are told
     * @param schemaId the schema whose names it uses
     * @param read if present, the commit may remove only these rows, and must find all of them
     */
    record Replacement(
            String where,
            int schemaId,
            Removal removal,
            @Nullable RowsRead read) {
        public Replacement(String where, int schemaId, Removal removal) {
            this(where, schemaId, removal, null);
        }
    }

    /**
     * Gives the table its next schema, its next rules or both, and changes no row. Widening a column takes as long as listing
     * every file again.
     *
     * @param from the definition that it was made from
     */
    record Alter(TableDefinition from, TableDefinition to) implements TableChange {
        public @Nullable Schema newSchema() {
            return to.schemaId() > from.schemaId() ? to.schema() : null;
        }

        public boolean changesRules() {
            return !to.rules().equals(from.rules());
        }

        public boolean followsOn(TableDefinition table) {
            return table.schemaId() == from.schemaId() && table.rules().equals(from.rules());
        }
    }

    /**
     * Puts the same rows in other files and manifests, as a {@code replace} snapshot. One that is given up still makes a
     * version, which has its objects deleted and asks for another round.
     */
    record Replace(Lake.Rewrite rewrite) implements TableChange {}

    /**
     * Splits files as a {@link Replace} would, and then drops the doomed ones as a {@code delete} snapshot (rule R14). It conflicts
     * as a replace does. So does a commit with a {@link Replacement}, for those that it overtakes, and a table has only one of the
     * three under way at a time.
     *
     * @param cut the id of the delete that counts the rows, if one does
     */
    record Remove(Lake.Sifted sifted, @Nullable String cut) implements TableChange {}
}
