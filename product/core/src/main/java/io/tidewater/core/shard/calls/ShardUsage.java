package io.tidewater.core.shard.calls;

import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.NamespaceUsage;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Lake;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.ActiveTablets;
import io.tidewater.core.shard.state.Tablet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What each namespace writes to a served shard, and what it holds there. Runs on the loop. */
public final class ShardUsage {
    /** Few enough to leave the store's queues to checkpoints. */
    private static final int READS_AT_ONCE = 24;

    private record Base(String namespace, BaseTable version) {}

    private final ShardContext context;

    /** By the key of a version's metadata, so that each is read once. */
    private final Map<String, Lake.Totals> totals = new HashMap<>();

    private CompletableFuture<?> last = Futures.done();

    public ShardUsage(ShardContext context) {
        this.context = context;
        ActiveTablets active = context.state().active();
        ActiveTablets.Taker meter = context.counters().usage()::wrote;
        // What was replayed has been counted by an earlier owner.
        active.takeWritten((_, _, _) -> {});
        context.log().onApplied(() -> active.takeWritten(meter));
    }

    /** One measure at a time, so a caller who has given up leaves the next less to read. */
    public CompletableFuture<List<NamespaceUsage>> held(@Nullable Set<String> wanted) {
        CompletableFuture<List<NamespaceUsage>> next =
                context.resume(last.handle((_, _) -> true)).thenCompose(_ -> measure(wanted));
        last = next;
        return next.copy();
    }

    private CompletableFuture<List<NamespaceUsage>> measure(@Nullable Set<String> wanted) {
        var parts = new ArrayList<NamespaceUsage>();
        var bases = new ArrayList<Base>();
        var known = new HashMap<>(totals);
        totals.clear();
        for (Tablet tablet : context.state().tablets()) {
            String namespace = tablet.ref().table().namespace();
            BaseTable base = tablet.isHome() ? tablet.home().base() : null;
            if (base != null) {
                totals.compute(base.metadataKey(), (key, _) -> known.get(key));
            }
            if (!tablet.isDropped() && (wanted == null || wanted.contains(namespace))) {
                parts.add(outsideTheBase(namespace, tablet));
                if (base != null && base.snapshotId() != null) {
                    bases.add(new Base(namespace, base));
                }
            }
        }
        Iterator<Base> unread = bases.stream()
                .filter(base -> !totals.containsKey(base.version.metadataKey()))
                .toList()
                .iterator();
        return Futures.all(IntStream.range(0, READS_AT_ONCE)
                        .mapToObj(_ -> readAll(unread))
                        .toList())
                .thenApply(_ -> {
                    for (Base base : bases) {
                        Lake.Totals held = totals.get(base.version.metadataKey());
                        if (held != null) {
                            parts.add(NamespaceUsage.held(base.namespace, 0, held.rows(), held.bytes()));
                        }
                    }
                    return NamespaceUsage.sum(parts.stream());
                });
    }

    private CompletableFuture<Void> readAll(Iterator<Base> unread) {
        CompletableFuture<Void> done = Futures.pending();
        readNext(unread, done);
        return done;
    }

    private void readNext(Iterator<Base> unread, CompletableFuture<Void> done) {
        if (!unread.hasNext()) {
            done.complete(null);
            return;
        }
        BaseTable version = unread.next().version;
        context.env().loop().resume(context.env().lake().totalsOf(version)).whenComplete((read, failure) -> {
            if (failure != null) {
                done.completeExceptionally(failure);
            } else {
                totals.put(version.metadataKey(), read);
                readNext(unread, done);
            }
        });
    }

    private static NamespaceUsage outsideTheBase(String namespace, Tablet tablet) {
        long rows = 0;
        long bytes = 0;
        for (Merge merge : tablet.generations().merges()) {
            for (DataFile file : merge.files()) {
                rows += file.rows();
                bytes += file.sizeBytes();
            }
        }
        for (Generation unmerged : tablet.generations().unmergedWithoutRows()) {
            rows += unmerged.rows();
            bytes += unmerged.bytes();
        }
        return NamespaceUsage.held(namespace, tablet.isHome() ? 1 : 0, rows, bytes);
    }
}
