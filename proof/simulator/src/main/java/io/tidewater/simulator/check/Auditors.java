package io.tidewater.simulator.check;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.TrashFate;
import io.tidewater.core.format.TrashKey;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.repair.loss.Repair;
import io.tidewater.simulator.lake.Metadata;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Network;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.World;
import io.tidewater.store.RetryingStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** All the checks of one run, attached to its store and network. */
public final class Auditors {
    private final World world;
    private final Map<String, byte[]> objects;
    private final Ledger ledger;
    private final TrueHistory history;
    private final Archive archive;
    private final StoreAuditor durable;
    private final ReplyAuditor replies;
    private final Stragglers stragglers;
    private final Listings listings;
    private final Map<String, List<Marks>> marksSeen = new HashMap<>();

    private record Marks(long began, long step, List<Long> generations) {}

    public Auditors(World world, SimulatedStore store, Network network, Settings settings) {
        this.world = world;
        objects = store.objects();
        ledger = new Ledger(world);
        history = new TrueHistory(world, store.objects(), settings.firstShards());
        archive = new Archive(new RetryingStore(store.direct(), new Host(world, "auditor")));
        durable = new StoreAuditor(store.objects(), history, archive, ledger);
        replies = new ReplyAuditor(world, store.objects(), history, archive, ledger);
        stragglers = new Stragglers(world, history, settings);
        listings = new Listings(world, history, ledger.losses());
        store.observe(stragglers);
        store.observe(durable);
        store.observe(replies);
        store.observe(listings);
        network.observe(replies);
    }

    static String versionKeyOf(Receipt receipt) {
        return receipt.metadataLocation().substring(receipt.metadataLocation().indexOf(Keys.UPLOADS));
    }

    public Ledger ledger() {
        return ledger;
    }

    public Listings listings() {
        return listings;
    }

    public TrueHistory history() {
        return history;
    }

    /**
     * The store has lost objects of this shard's log after {@code kept}, and {@code accept-loss} has carried out its plan. Only
     * what the plan names may be gone: rows that the lost positions or later ones logged, and any of a table with holes.
     */
    public void accepted(Repair.Plan plan, ShardId shard, long kept) {
        long firstLostStep = history.stepOf(shard, kept + 1);
        List<TableDefinition> before = history.tables();
        archive.keepUploadsAmong(objects);
        history.carryOnFromSnapshots();
        List<TableDefinition> after = history.tables();
        Set<String> left = after.stream().map(TableDefinition::id).collect(Collectors.toSet());

        ledger.losses().accepted();
        plan.tables().forEach(ledger.losses()::touch);
        for (TableDefinition table : before) {
            if (!left.contains(table.id())) {
                if (!plan.vanished().contains(table.name()) && !shard.contains(HashSpace.positionOf(table.name(), 0))) {
                    throw Promise.AcknowledgedRowsAppearOnce.broken("accept-loss gave up " + table + " unannounced");
                }
                ledger.losses().touch(table.name(), table.id());
                replies.forgetReceiptsOf(table.id());
                ledger.giveUp(table.id(), firstLostStep);
            }
        }
        for (TableDefinition table : after) {
            TableName name = table.name();
            if (plan.tables().contains(name)) {
                ledger.losses().touch(name, table.id());
                replies.forgetReceiptsOf(table.id());
                ledger.left(
                        table.id(),
                        durable.idsIn(name),
                        firstLostStep,
                        (tablet, storedAt) -> plan.holed().contains(name)
                                || (storedAt >= firstLostStep && shard.contains(HashSpace.positionOf(name, tablet))));
            }
            if (plan.holed().contains(name) || plan.ahead().contains(name)) {
                world.coverage().count("streams were stopped");
                ledger.losses().stopStreamsOf(name);
            }
        }
        durable.startAfresh();
    }

    /** What is stored and should be deleted in time. */
    public List<String> garbage() {
        return durable.garbage().stream()
                .filter(key -> !stragglers.includes(key) && !history.predatesALoss(key))
                .filter(key -> !sparesAList(key))
                .toList();
    }

    private boolean sparesAList(String key) {
        return TrashKey.decidedBy(key).isPresent()
                && TrashFate.read(key, Objects.requireNonNull(objects.get(key))).spared();
    }

    public Duration worstClockError() {
        return replies.worstClockError();
    }

    public void allowForClockError(Duration error) {
        replies.allowForClockError(error);
    }

    /** The ids of the rows in a receipt's version, even if it has expired since. */
    public long[] idsIn(Receipt receipt) {
        return archive.idsIn(archive.version(versionKeyOf(receipt)));
    }

    /** Holds what a reader of this receipt would get against a plain map, if its table has a primary key. */
    public void readByKey(Receipt receipt) {
        Tablet home = history.tablet(receipt.table(), 0);
        if (home != null
                && home.definition().id().equals(receipt.tableId())
                && home.definition().primaryKey() != null) {
            Metadata version = archive.version(versionKeyOf(receipt));
            ledger.keyed().read(home.definition(), version, archive.idsIn(version.files()));
        }
    }

    /** A client has been given these marks, in answer to something that it asked at the step {@code began}. */
    public void sawMarks(String kind, String tableId, long began, List<Long> generations) {
        String what = "the " + kind + " of " + tableId;
        List<Marks> seen = marksSeen.computeIfAbsent(what, _ -> new ArrayList<>());
        for (Marks earlier : seen) {
            if (earlier.step < began
                    && !ledger.losses().touchedSince(tableId, earlier.began)
                    && !Receipt.reaches(generations, earlier.generations)) {
                world.fail(Promise.MarksNeverGoBack.broken(
                        what + " went from " + earlier.generations + " to " + generations));
            }
        }
        seen.add(new Marks(began, world.steps(), generations));
    }
}
