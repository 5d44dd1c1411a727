package io.tidewater.server.tables;

import io.tidewater.api.table.Merge;
import io.tidewater.api.wire.Reply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table's claims and generations for people to read, without where each row lies. */
record ManifestView(Reply.Table table, List<Tablet> tablets) {
    record Tablet(
            int tablet,
            String shard,
            long epoch,
            String owner,
            long retiredThrough,
            long mergedThrough,
            long openGeneration,
            List<Generation> generations,
            Reply.@Nullable Progress progress) {}

    record Generation(long number, long rows, long bytes, long openedAtMillis) {}

    static ManifestView of(Reply.Table table, List<Reply.TabletView> views) {
        return new ManifestView(table, views.stream().map(ManifestView::of).toList());
    }

    private static Tablet of(Reply.TabletView view) {
        return new Tablet(
                view.tablet(),
                view.shard(),
                view.epoch(),
                view.owner(),
                view.retiredThrough(),
                view.merges().stream().mapToLong(Merge::to).max().orElse(view.retiredThrough()),
                view.openGeneration(),
                view.generations().stream()
                        .map(each -> new Generation(each.number(), each.rows(), each.bytes(), each.openedAtMillis()))
                        .toList(),
                view.progress());
    }
}
