package io.tidewater.repair.copy;

import io.tidewater.api.table.Generation;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.pack.PackBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Tables whose logged rows have been put into packs, so that nothing of a copy depends on the log's layout.
 *
 * @param packs by key, which is a hash of the contents
 */
public record LoggedPacks(List<TableImage> tables, Map<String, byte[]> packs) {
    public static final String FOLDER = "logged/";

    private static final long PACK_BYTES = 16 << 20;

    private record Place(TabletRef tablet, long generation) {}

    static CompletableFuture<LoggedPacks> of(List<TableImage> tables, Workshop shop) {
        return Futures.all(plan(tables).stream()
                        .map(sources -> Futures.supplyAsync(() -> build(sources, shop), shop.background()))
                        .toList())
                .thenApply(built -> assemble(tables, built));
    }

    private static Map.Entry<String, PackBuilder.Built> build(List<PackBuilder.Source> sources, Workshop shop) {
        PackBuilder.Built pack = PackBuilder.build(sources, shop.lake().blocks());
        return Map.entry(keyOf(pack.bytes()), pack);
    }

    public static String keyOf(byte[] pack) {
        return FOLDER + UUID.nameUUIDFromBytes(pack) + ".pack";
    }

    private static List<List<PackBuilder.Source>> plan(List<TableImage> tables) {
        var packs = new ArrayList<List<PackBuilder.Source>>();
        long room = 0;
        for (TableImage table : tables) {
            for (TabletImage tablet : table.tablets()) {
                for (Generation generation : tablet.generations()) {
                    List<Generation.LoggedRows> logged = generation.logged();
                    for (int from = 0, to = 0; from < logged.size(); from = to) {
                        if (room <= 0) {
                            packs.add(new ArrayList<>());
                            room = PACK_BYTES;
                        }
                        while (to < logged.size() && room > 0) {
                            room -= logged.get(to++).sizeBytes();
                        }
                        packs.getLast()
                                .add(new PackBuilder.Source(
                                        table.refOf(tablet),
                                        table.definition(),
                                        generation.number(),
                                        logged.subList(from, to)));
                    }
                }
            }
        }
        return packs;
    }

    private static LoggedPacks assemble(List<TableImage> tables, List<Map.Entry<String, PackBuilder.Built>> built) {
        var packs = new HashMap<String, byte[]>();
        var ranges = new HashMap<Place, List<Generation.PackRange>>();
        for (var pack : built) {
            packs.put(pack.getKey(), pack.getValue().bytes());
            for (LogRecord.PackEntry entry : pack.getValue().entries()) {
                ranges.computeIfAbsent(new Place(entry.tablet(), entry.generation()), _ -> new ArrayList<>())
                        .add(new Generation.PackRange(pack.getKey(), entry.offset(), entry.length()));
            }
        }
        List<TableImage> packed = tables.stream()
                .map(table -> table.withTablets(tablet -> tablet.withGenerations(tablet.generations().stream()
                        .map(generation -> withRanges(
                                generation,
                                ranges.getOrDefault(new Place(table.refOf(tablet), generation.number()), List.of())))
                        .toList())))
                .toList();
        return new LoggedPacks(packed, packs);
    }

    private static Generation withRanges(Generation generation, List<Generation.PackRange> more) {
        return new Generation(
                generation.number(),
                generation.rows(),
                generation.bytes(),
                generation.openedAtMillis(),
                Stream.concat(generation.packed().stream(), more.stream()).toList(),
                List.of());
    }
}
