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
