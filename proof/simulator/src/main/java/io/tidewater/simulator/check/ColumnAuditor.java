package io.tidewater.simulator.check;

import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.wire.Reply;
import io.tidewater.simulator.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Checks {@link Promise#ValuesKeepTheirColumns} on what clients are told. Simulated columns are not nested. */
public final class ColumnAuditor {
    private final World world;
    private final Map<String, TableDefinition> newest = new HashMap<>();

    private int freeingsBegun;
    private int freeingsUnderWay;

    ColumnAuditor(World world) {
        this.world = world;
    }

    /** A change has finished, so every tablet has these schemas. */
    public void changed(TableDefinition table) {
        newest.merge(table.id(), table, (one, other) -> one.schemaId() > other.schemaId() ? one : other);
        var seen = new HashSet<Integer>();
        Set<Integer> before = Set.of();
        for (Schema schema : table.schemas()) {
            Set<Integer> ids = schema.fields().stream().map(Field::id).collect(Collectors.toSet());
            for (int id : ids) {
                if (!seen.add(id) && !before.contains(id)) {
                    world.fail(Promise.ValuesKeepTheirColumns.broken(
                            table.name() + " uses the id " + id + " of a dropped column again"));
                }
            }
            before = ids;
        }
    }

    /** A rename or a drop may free a name again, so nothing is known of names until it has finished. */
    public CompletableFuture<Reply.Table> freeing(CompletableFuture<Reply.Table> change) {
        freeingsBegun++;
        freeingsUnderWay++;
        return change.whenComplete((table, _) -> {
            Optional.ofNullable(table).ifPresent(done -> changed(done.definition()));
            freeingsUnderWay--;
        });
    }

    /** Call it as rows are sent, and run the result if they are acknowledged. */
    public Runnable sending(TableDefinition writer) {
        TableDefinition known = newest.getOrDefault(writer.id(), writer);
        int begun = freeingsBegun;
        boolean settled = freeingsUnderWay == 0;
        return () -> {
            if (settled
                    && begun == freeingsBegun
                    && known.schemaId() > writer.schemaId()
                    && replaces(known.schema(), writer.schema())) {
                world.fail(Promise.ValuesKeepTheirColumns.broken(
                        writer.name() + " took values for a dropped column whose name is in use again"));
            }
        };
    }

    /** Whether a column of the writer is gone, and another has its name. */
    private static boolean replaces(Schema later, Schema writer) {
        return writer.fields().stream()
                .anyMatch(old -> later.indexOf(old.name()) >= 0
                        && later.findField(old.id()).isEmpty());
    }
}
