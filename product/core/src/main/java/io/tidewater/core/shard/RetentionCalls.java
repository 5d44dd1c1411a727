package io.tidewater.core.shard;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Field;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.layout.NamespaceRules;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.merge.Expirer;
import io.tidewater.core.port.Expiry;
import io.tidewater.core.record.Keeping;
import io.tidewater.core.record.LogRecord;
import io.tidewater.core.record.TabletRef;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reading and changing the retention of a table or a namespace. */
final class RetentionCalls {
    private final Tenure tenure;
    private final Lookup lookup;

    RetentionCalls(Tenure tenure, Lookup lookup) {
        this.tenure = tenure;
        this.lookup = lookup;
    }

    CompletableFuture<Reply> read(Call.ReadRetention call) {
        return fetch(call).thenApply(kept -> kept);
    }

    private CompletableFuture<Reply.Kept> fetch(Call.OfRetention call) {
        TableName table = call.table();
        if (table == null) {
            return fetchRules().thenApply(namespaces -> viewOf(call.subject(), namespaces));
        }
        // The rules are in the first bucket, which a table that has its own can do without.
        var ref = new TabletRef(table, null, 0);
        return lookup.confirmed(ref)
                .thenCompose(home -> home.keeping().own()
                        ? CompletableFuture.completedFuture(viewOf(home, NamespaceRules.NONE))
                        : fetchRules()
                                .thenCompose(
                                        namespaces -> lookup.confirmed(ref).thenApply(now -> viewOf(now, namespaces))));
    }

    private CompletableFuture<NamespaceRules> fetchRules() {
        return tenure.resume(NamespaceRules.NONE.fetchNewest(tenure.env().store()));
    }

    /** A repeat finds its own change, and succeeds. */
    CompletableFuture<Reply> set(Call.SetRetention call) {
        TableName table = call.table();
        CompletableFuture<?> stored = table == null
                ? tenure.resume(NamespaceRules.NONE.change(
                        tenure.env().store(), call.subject(), call.version(), call.retention()))
                : lookup.confirmed(new TabletRef(table, call.tableId(), 0))
                        .thenCompose(home -> tenure.log()
                                .commit(new LogRecord.Retain(home.ref(), keepingOf(home, call)), ShardLog.Pace.NOW));
        return stored.thenCompose(_ -> fetch(call)).thenApply(now -> {
            if (!isSame(now.own(), call.retention())) {
                throw new TidewaterException(
                        ErrorCode.SCHEMA_CONFLICT,
                        "the retention of " + call.subject() + " has changed since it was read");
            }
            return now;
        });
    }

    /** A table answers with its own spelling of the column. */
    private static boolean isSame(@Nullable Retention one, @Nullable Retention other) {
        return (one == null || other == null || one.column() == null)
                ? Objects.equals(one, other)
                : one.column().equalsIgnoreCase(other.column()) && Objects.equals(one.keepMillis(), other.keepMillis());
    }

    private static Keeping keepingOf(Tablet home, Call.SetRetention call) {
        Retention wanted = call.retention();
        if (wanted == null || wanted.column() == null) {
            return new Keeping(call.version() + 1, wanted != null, null, null);
        }
        Field column = home.definition().schema().field(wanted.column());
        Retention.requireTime(column);
        return new Keeping(call.version() + 1, true, column.id(), wanted.keepMillis());
    }

    private static Reply.Kept viewOf(String namespace, NamespaceRules namespaces) {
        NamespaceRules.Rule rule = namespaces.of(namespace);
        return new Reply.Kept(
                namespace,
                null,
                rule.version(),
                rule.retention(),
                Objects.requireNonNullElse(rule.retention(), Retention.FOREVER));
    }

    private static Reply.Kept viewOf(Tablet home, NamespaceRules namespaces) {
        Retention inForce = retentionOf(Expirer.expiryOf(home, namespaces, 0));
        return new Reply.Kept(
                home.ref().table().toString(),
                home.definition().id(),
                home.keeping().version(),
                home.keeping().own() ? inForce : null,
                inForce);
    }

    private static Retention retentionOf(@Nullable Expiry expiry) {
        return expiry == null
                ? Retention.FOREVER
                : new Retention(expiry.column().name(), expiry.periodMillis());
    }
}
