package io.tidewater.core.manifest;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.record.LogRecord;
import java.util.List;

/**
 * Makes a whole cluster's manifests agree again after some have lost the end of their logs. It is the one change to a
 * manifest that is no record, and is made with every node stopped.
 */
public final class Mending {
    /** Positions, epochs and tokens leap by this, so that none that the lost part gave out is given out again. */
    private static final long LEAP = 1_000_000;

    private final List<Manifest> manifests;

    public Mending(List<Manifest> manifests) {
        this.manifests = manifests;
    }

    /** Whether the log lacks records that packed or merged rows which its snapshot left out. */
    public static boolean lacksRows(Manifest manifest) {
        return manifest.tablets().stream()
                .anyMatch(tablet -> tablet.generations().lacksRows());
    }

    /** Gives those rows up. Their streams' offsets still count them. */
    public static void forgetMissingRows(Manifest manifest) {
        manifest.tablets().forEach(tablet -> tablet.generations().forgetMissingRows());
    }

    /** Carries the shard on from beyond any position that it is known to have reached. */
    public static void leap(Manifest manifest, long reached) {
        manifest.leap(Math.max(reached, manifest.position()) + LEAP, manifest.epoch() + LEAP);
        manifest.tablets().forEach(tablet -> tablet.streams().skipTokens(LEAP));
    }

    /** Brings each table's tablets level with whichever of them remembers most. */
    public void reconcile() {
        for (Manifest manifest : manifests) {
            for (Tablet tablet : List.copyOf(manifest.tablets())) {
                TableDefinition table = tablet.definition();
                Tablet home = holderOf(table, 0).named(table.name(), 0);
                if (home == null || !home.definition().id().equals(table.id())) {
                    manifest.remove(new LogRecord.Remove(table.name(), table.id(), tablet.index(), List.of()));
                } else {
                    holderOf(table, 0).install(new LogRecord.Install(table, 0, 0));
                }
            }
        }
        manifests.stream()
                .flatMap(manifest -> manifest.tablets().stream())
                .filter(tablet -> tablet.isHome() && !tablet.isDropped())
                .toList()
                .forEach(this::level);
    }

    /** A tablet that numbered new rows as generations that are published already would see them retired unmerged. */
    private void level(Tablet home) {
        TableDefinition table = home.definition();
        for (int index = 1; index < table.tablets(); index++) {
            Manifest holder = holderOf(table, index);
            holder.install(new LogRecord.Install(table, index, 0));
            Tablet tablet = holder.named(table.name(), index);
            if (tablet == null) {
                // Its tombstone shows that the home has lost a drop.
                home.drop();
                return;
            }
            tablet.generations().skipThrough(home.home().published().get(index));
            home.assumePublished(index, tablet.generations().retiredThrough());
        }
    }

    private Manifest holderOf(TableDefinition table, int index) {
        long position = HashSpace.positionOf(table.name(), index);
        return manifests.stream()
                .filter(manifest -> manifest.shard().contains(position))
                .findAny()
                .orElseThrow();
    }
}
