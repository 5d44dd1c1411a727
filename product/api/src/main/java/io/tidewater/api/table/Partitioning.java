package io.tidewater.api.table;

import io.tidewater.api.schema.Schema;
import java.util.List;

/**
 * One way in which a table has been partitioned.
 *
 * @param schemaId the first schema that it held for
 */
public record Partitioning(int schemaId, List<PartitionTerm> terms) {
    public Partitioning {
        terms = List.copyOf(terms);
    }

    /** Iceberg's id for it. 1 is kept for files that have no partition. */
    public int specId() {
        return schemaId == 0 ? 0 : schemaId + 1;
    }

    public static Partitioning ofSpec(int specId, List<PartitionTerm> terms) {
        return new Partitioning(Math.max(0, specId - 1), terms);
    }

    static Partitioning parse(List<String> terms, int schemaId, Schema schema) {
        return new Partitioning(
                schemaId,
                terms.stream().map(term -> PartitionTerm.parse(term, schema)).toList());
    }

    boolean uses(int fieldId) {
        return terms.stream().anyMatch(term -> term.fieldId() == fieldId);
    }

    List<String> textIn(Schema schema) {
        return terms.stream().map(term -> term.textIn(schema)).toList();
    }
}
