package io.tidewater.core.manifest;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.record.LogRecord;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Makes a whole cluster's manifests agree again after some have lost the end of their logs. It is the one change to a
 * manifest that is no record, and is made with every node stopped.
 */
public final class Mending {
    /** Positions, epochs and tokens leap by this, so that none that the lost part gave out is given out again. */
    private static final long LEAP = 1_000_000;

    private final List<Manifest> manifests;
    private final Set<TableName> holed = new TreeSet<>();

    public Mending(List<Manifest> manifests) {
        this.manifests = manifests;
    }

    /** Whether the log lacks records that packed or merged rows which its snapshot left out. */
    public static boolean lacksRows(Manifest manifest) {
        return manifest.tablets().stream()
                .anyMatch(tablet -> tablet.generations().lacksRows());
    }

    /** Gives those rows up, and names their tables. Their streams' offsets still count them. */
    public static List<TableName> forgetMissingRows(Manifest manifest) {
        List<Tablet> lacking = manifest.tablets().stream()
                .filter(tablet -> tablet.generations().lacksRows())
                .toList();
        lacking.forEach(tablet -> tablet.generations().forgetMissingRows());
        return lacking.stream().map(tablet -> tablet.ref().table()).toList();
    }

    /**
     * The lost part may have committed files that a base table in another shard now holds. So the ledger no longer proves
     * any of that epoch's uploads to be orphans (rule R12), and they are left alone.
     */
    public static void forgetUploads(Manifest manifest) {
        manifest.ledger().forgetCurrentEpoch();
    }

    /** Carries the shard on from beyond any position that it is known to have reached. */
    public static void leap(Manifest manifest, long reached) {
        manifest.leap(Math.max(reached, manifest.position()) + LEAP, manifest.epoch() + LEAP);
        manifest.tablets().forEach(tablet -> tablet.streams().skipTokens(LEAP));
    }

    /**
     * Brings each table's tablets level with whichever of them remembers most.
     *
     * @return the tables whose homes have lost versions with other tablets' rows, which those tablets' offsets still count
     */
    public Set<TableName> reconcile() {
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
        return holed;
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
            if (tablet.generations().retiredThrough() > home.home().published().get(index)) {
                holed.add(table.name());
            }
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
