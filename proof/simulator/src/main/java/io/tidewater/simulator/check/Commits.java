package io.tidewater.simulator.check;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.simulator.world.World;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The commits that transactions have tried. Each is a {@link Batch} with a cursor of its own, and follows the one whose cursor
 * its holder had. So a name's cursor stands for a chain of commits, and the table must hold the rows of exactly those.
 */
public final class Commits {
    private final World world;
    private final Ledger ledger;
    private final Map<String, Commit> byCursor = new HashMap<>();

    /** By table id, and by name. */
    private final Map<String, Map<String, List<Commit>>> tried = new HashMap<>();

    private final Set<Batch> fenced = new HashSet<>();

    private record Commit(Batch batch, @Nullable String follows) {}

    Commits(World world, Ledger ledger) {
        this.world = world;
        this.ledger = ledger;
    }

    /** A client that began to open the name at that step has been given this cursor. */
    public Session opened(TableDefinition table, long began, String name, @Nullable String cursor) {
        var session = Session.ofTransaction(table, began, name);
        if (!ledger.mayBeDropped(table.id()) && !ledger.losses().touchedSince(table.id(), began)) {
            requireAcknowledged(triedIn(table.id()).getOrDefault(name, List.of()), chainTo(cursor), began, "an open");
        }
        return session;
    }

    /** Rows for the commit that follows this cursor. They need never be committed. */
    public Batch prepare(Session holder, @Nullable String follows, int rows) {
        SequencedSet<Batch> earlier = chainTo(follows);
        holder.last =
                earlier.stream().filter(batch -> batch.rows > 0).findFirst().orElse(null);
        var commit = new Commit(ledger.send(holder, rows, true), follows);
        byCursor.put(commit.batch.cursor(), commit);
        triedIn(holder.tableId)
                .computeIfAbsent(holder.opened.name(), _ -> new ArrayList<>())
                .add(commit);
        return commit.batch;
    }

    /** Its holder has been told that it is not stored, and never will be. */
    public void fenced(Batch commit, @Nullable Tablet home) {
        fenced.add(commit);
        if (home != null) {
            requireNoneFenced(chainTo(
                    home.transactions().named(commit.session.opened.name()).cursor()));
        }
    }

    /** The home's table had that id, holds these batches, and must have what was acknowledged before the step {@code began}. */
    void check(Tablet home, String tableId, BitSet held, long began, String holder) {
        triedIn(tableId).forEach((name, commits) -> {
            SavedTransaction state = home.transactions().named(name);
            if (state.stopped()) {
                return;
            }
            Set<Batch> chain = chainTo(state.cursor());
            if (state.commits() != chain.size()
                    || state.rows()
                            != chain.stream().mapToLong(batch -> batch.rows).sum()) {
                world.fail(Promise.CursorsMatchCommits.broken(holder + " has " + state + " after " + chain));
            }
            for (Commit commit : commits) {
                Batch batch = commit.batch;
                if (batch.rows > 0 && held.get(batch.number) != chain.contains(batch)) {
                    world.fail(Promise.CursorsMatchCommits.broken(
                            holder + (held.get(batch.number) ? " holds " : " lacks ") + batch + " beside " + state));
                }
            }
            requireNoneFenced(chain);
            requireAcknowledged(commits, chain, began, holder);
        });
    }

    private void requireNoneFenced(Set<Batch> chain) {
        chain.stream()
                .filter(fenced::contains)
                .forEach(batch -> world.fail(Promise.FencedCommitsStoreNothing.broken(
                        batch + " is stored, though its holder was told otherwise")));
    }

    private void requireAcknowledged(List<Commit> commits, Set<Batch> chain, long began, String holder) {
        for (Commit commit : commits) {
            if (commit.batch.acknowledgedAt < began && !commit.batch.isLost() && !chain.contains(commit.batch)) {
                world.fail(Promise.CursorsMatchCommits.broken(
                        holder + " has a cursor that does not follow " + commit.batch));
            }
        }
    }

    /** Newest first. */
    private SequencedSet<Batch> chainTo(@Nullable String cursor) {
        var chain = new LinkedHashSet<Batch>();
        for (Commit commit = byCursor.get(cursor); commit != null; commit = byCursor.get(commit.follows)) {
            chain.add(commit.batch);
        }
        return chain;
    }

    private Map<String, List<Commit>> triedIn(String tableId) {
        return tried.computeIfAbsent(tableId, _ -> new TreeMap<>());
    }
}
