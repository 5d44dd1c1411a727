package io.tidewater.simulator.check;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.core.format.Keys;
import io.tidewater.core.runtime.Settings;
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

/** All the checks of one run, attached to its store and network. */
public final class Auditors {
    private final World world;
    private final Ledger ledger;
    private final TrueHistory history;
    private final Archive archive;
    private final StoreAuditor durable;
    private final ReplyAuditor replies;
    private final Stragglers stragglers;
    private final Map<String, List<Marks>> marksSeen = new HashMap<>();

    private record Marks(long step, List<Long> generations) {}

    public Auditors(World world, SimulatedStore store, Network network, Settings settings) {
        this.world = world;
        ledger = new Ledger(world);
        history = new TrueHistory(world, store.objects(), settings.shards());
        archive = new Archive(new RetryingStore(store.direct(), new Host(world, "auditor")));
        durable = new StoreAuditor(store.objects(), history, archive, ledger);
        replies = new ReplyAuditor(world, store.objects(), history, archive, ledger);
        stragglers = new Stragglers(world, history, settings);
        store.observe(stragglers);
        store.observe(durable);
        store.observe(replies);
        network.observe(replies);
    }

    static String versionKeyOf(Receipt receipt) {
        return receipt.metadataLocation().substring(receipt.metadataLocation().indexOf(Keys.UPLOADS));
    }

    public Ledger ledger() {
        return ledger;
    }

    public TrueHistory history() {
        return history;
    }

    /** What is stored and should be deleted in time. */
    public List<String> garbage() {
        return durable.garbage().stream()
                .filter(key -> !stragglers.includes(key))
                .toList();
    }

    public Duration worstClockError() {
        return replies.worstClockError();
    }

    public void allowForClockError(Duration error) {
        replies.allowForClockError(error);
    }

    /** The ids of the rows in a receipt's version, even if it has expired since. */
    public long[] idsIn(Receipt receipt) {
        return archive.idsIn(archive.version(versionKeyOf(receipt)).files());
    }

    /** A client has been given these marks, in answer to something that it asked at the step {@code began}. */
    public void sawMarks(String what, long began, List<Long> generations) {
        List<Marks> seen = marksSeen.computeIfAbsent(what, _ -> new ArrayList<>());
        for (Marks earlier : seen) {
            if (earlier.step < began && !Receipt.reaches(generations, earlier.generations)) {
                world.fail(Promise.MarksNeverGoBack.broken(
                        what + " went from " + earlier.generations + " to " + generations));
            }
        }
        seen.add(new Marks(world.steps(), generations));
    }
}
