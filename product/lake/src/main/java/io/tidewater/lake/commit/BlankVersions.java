package io.tidewater.lake.commit;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableRules;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.TableSpecs;
import java.util.List;

/**
 * The parent of a commit that has no stored one to read: a new table's, or that of a table without rows on a new owner. Tables of one
 * shape share it as a template, so their schema is converted and read back only once. Thread-safe.
 */
public final class BlankVersions {
    /** Each lasts as long as its specs are cached. */
    private static final Cache<TableSpecs, Template> TEMPLATES =
            Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

    private record Template(TableRules rules, Metadata metadata) {}

    private BlankVersions() {}

    public static Metadata of(TableDefinition table, TableSpecs specs) {
        // A table whose schema has changed seldom shares its shape, and its template could be large.
        if (table.schemaId() > 0) {
            return Metadata.blank(table.id(), specs);
        }
        Template template = TEMPLATES.getIfPresent(specs);
        if (template == null || !template.rules.equals(table.rules())) {
            template = new Template(table.rules(), templateOf(table, specs));
            TEMPLATES.put(specs, template);
        }
        return template.metadata.ofTable(table.id());
    }

    private static Metadata templateOf(TableDefinition table, TableSpecs specs) {
        Metadata listed = Metadata.blank(table.id(), specs).next(table, List.of(), List.of(), 0);
        return Metadata.parseLazily("a template", CommitChecks.readableJson(table.name(), listed));
    }
}
