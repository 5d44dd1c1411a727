package io.tidewater.core.shard;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.Home;
import io.tidewater.core.port.Lake;
import io.tidewater.core.record.TabletRef;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Adds up a table's size at its home. It publishes nothing, so looking costs the table no version. */
final class Measuring {
    private final Tenure tenure;
    private final Lookup lookup;

    Measuring(Tenure tenure, Lookup lookup) {
        this.tenure = tenure;
        this.lookup = lookup;
    }

    /** As in a scan, the tablets are read before the base table, so that no merge can hide rows (rule R11). */
    CompletableFuture<Reply> measure(Call.MeasureTable call) {
        return lookup.expected(new TabletRef(call.table(), null, 0), home -> !home.hasIntent())
                .thenCompose(found -> {
                    TableDefinition table = found.definition();
                    var reads = IntStream.range(0, table.tablets())
                            .mapToObj(index ->
                                    tenure.call(new Call.ReadTablet(table.name(), table.id(), index, false, true)))
                            .toList();
                    return Futures.all(reads)
                            .thenCompose(tablets -> lookup.confirmed(found.ref())
                                    .thenCompose(tablet -> {
                                        Home home = tablet.home();
                                        return tenure.resume(tenure.env().lake().sizeOf(home.base()))
                                                .thenApply(base -> sum(base, home, tablets));
                                    }));
                });
    }

    private static Reply.Stats sum(Lake.Size base, Home home, List<Reply.TabletView> tablets) {
        var files = new ArrayList<DataFile>();
        var unmerged = new ArrayList<Generation>();
        for (Reply.TabletView tablet : tablets) {
            long covered = home.published().get(tablet.tablet());
            tablet.merges().stream()
                    .filter(merge -> merge.to() > covered)
                    .forEach(merge -> files.addAll(merge.files()));
            tablet.generations().stream()
                    .filter(rows -> rows.number() > covered)
                    .forEach(unmerged::add);
        }
        long unmergedRows = unmerged.stream().mapToLong(Generation::rows).sum();
        long lastWrite = tablets.stream()
                .mapToLong(Reply.TabletView::lastWriteMillis)
                .max()
                .orElseThrow();
        return new Reply.Stats(
                base.rows() + files.stream().mapToLong(DataFile::rows).sum() + unmergedRows,
                base.bytes() + files.stream().mapToLong(DataFile::sizeBytes).sum(),
                base.files() + files.size(),
                unmergedRows,
                unmerged.stream().mapToLong(Generation::bytes).sum(),
                lastWrite == 0 ? null : lastWrite);
    }
}
