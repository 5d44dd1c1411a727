package io.tidewater.cli.operate;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.TextTable;
import io.tidewater.cli.terminal.Units;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One table's claims and generations, as the commands show them. */
record Manifest(
        TableName table, String tableId, @Nullable String metadataLocation, long unmergedRows, List<Tablet> tablets) {

    /** Generations through {@code publishedThrough} are in the base table, and {@code generations} follow them. */
    record Tablet(
            int tablet,
            String shard,
            long epoch,
            String owner,
            long publishedThrough,
            long openGeneration,
            long unmergedRows,
            List<Span> generations) {

        static Tablet of(Reply.TabletView view) {
            var spans = new ArrayList<Span>();
            for (Merge merge : view.merges()) {
                long rows = merge.files().stream().mapToLong(DataFile::rows).sum();
                long bytes =
                        merge.files().stream().mapToLong(DataFile::sizeBytes).sum();
                spans.add(new Span(merge.from(), merge.to(), "merged", rows, bytes, null));
            }
            for (Generation each : view.generations()) {
                String state = each.number() == view.openGeneration() ? "open" : "sealed";
                spans.add(new Span(
                        each.number(),
                        each.number(),
                        state,
                        each.rows(),
                        each.bytes(),
                        Units.instant(each.openedAtMillis())));
            }
            return new Tablet(
                    view.tablet(),
                    view.shard(),
                    view.epoch(),
                    view.owner(),
                    view.retiredThrough(),
                    view.openGeneration(),
                    view.generations().stream().mapToLong(Generation::rows).sum(),
                    spans);
        }
    }

    /** One unmerged generation, or the generations of a merge that is not published yet. */
    record Span(
            long from,
            long to,
            String state,
            long rows,
            long bytes,
            @Nullable String openedAt) {}

    /** The home tablet comes first. */
    static Manifest of(List<Reply.TabletView> views) {
        Reply.TabletView home = views.getFirst();
        List<Tablet> tablets = views.stream().map(Tablet::of).toList();
        return new Manifest(
                home.definition().name(),
                home.definition().id(),
                home.table() == null ? null : home.table().receipt().metadataLocation(),
                tablets.stream().mapToLong(Tablet::unmergedRows).sum(),
                tablets);
    }

    static List<CompletableFuture<Reply.TabletView>> readOtherTablets(Reply.TabletView home, Session session) {
        TableDefinition table = home.definition();
        return IntStream.range(1, table.tablets())
                .mapToObj(tablet -> session.call(new Call.ReadTablet(table.name(), table.id(), tablet, false, true)))
                .toList();
    }

    static TextTable claims(List<Tablet> tablets) {
        var claims = new TextTable().row("TABLET", "SHARD", "OWNER", "EPOCH", "PUBLISHED", "OPEN", "UNMERGED ROWS");
        for (Tablet each : tablets) {
            claims.row(
                    each.tablet(),
                    each.shard(),
                    each.owner(),
                    each.epoch(),
                    each.publishedThrough(),
                    each.openGeneration(),
                    Units.number(each.unmergedRows()));
        }
        return claims;
    }

    @Override
    public String toString() {
        var generations = new TextTable().row("TABLET", "GENERATION", "STATE", "ROWS", "SIZE", "OPENED");
        for (Tablet tablet : tablets) {
            for (Span span : tablet.generations()) {
                generations.row(
                        tablet.tablet(),
                        span.from() == span.to() ? span.from() : span.from() + ".." + span.to(),
                        span.state(),
                        Units.number(span.rows()),
                        Units.size(span.bytes()),
                        span.openedAt() == null ? "-" : span.openedAt());
            }
        }
        boolean none = tablets.stream().allMatch(tablet -> tablet.generations().isEmpty());
        return "%s, with its base table at %s\n\n%s\n\n%s"
                .formatted(
                        table,
                        metadataLocation,
                        claims(tablets),
                        none ? "Every row is in the base table." : generations);
    }
}
