package io.tidewater.client.scan;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Gives the rows of a response that began afresh, perhaps in a later schema, in the schema that the caller was given. */
final class FirstSchema {
    private FirstSchema() {}

    /** Nothing if a column was renamed or dropped meanwhile, or a row needs a type that was widened or a null that was allowed. */
    static Optional<RowBatch> fit(RowBatch batch, Schema first) {
        List<Field> now = batch.schema().fields();
        if (areAmong(first.fields(), now)) {
            return Optional.of(batch.project(first));
        }
        if (!batch.schema().isExtensionOf(first)) {
            return Optional.empty();
        }
        RowBatch wide = batch.project(new Schema(withoutAdded(now, first.fields())));
        try {
            RowBatchBuilder builder = RowBatch.builder(first);
            wide.rows().forEach(builder::addRow);
            // A float takes any double, rounded.
            return Optional.of(builder.build())
                    .filter(narrow -> narrow.project(wide.schema()).equals(wide));
        } catch (BadRowException misfit) {
            return Optional.empty();
        }
    }

    /** Columns and fields are only ever added at the end. */
    private static List<Field> withoutAdded(List<Field> now, List<Field> first) {
        return IntStream.range(0, Math.min(first.size(), now.size()))
                .mapToObj(i -> {
                    Type is = now.get(i).type();
                    Type was = first.get(i).type();
                    return is.kind() == was.kind()
                            ? now.get(i).withType(is.withChildren(withoutAdded(is.children(), was.children())))
                            : now.get(i);
                })
                .toList();
    }

    private static boolean areAmong(List<Field> first, List<Field> now) {
        return first.size() <= now.size()
                && IntStream.range(0, first.size()).allMatch(i -> {
                    Field was = first.get(i);
                    Field is = now.get(i);
                    return was.equals(is)
                            || (was.id() == is.id()
                                    && was.name().equals(is.name())
                                    && was.required() == is.required()
                                    && was.type().isNested()
                                    && was.type().kind() == is.type().kind()
                                    && areAmong(was.type().children(), is.type().children()));
                });
    }
}
