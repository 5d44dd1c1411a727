package io.tidewater.simulator.run;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.simulator.check.Batch;
import io.tidewater.simulator.check.Ledger;
import io.tidewater.simulator.check.Losses;
import io.tidewater.simulator.check.Promise;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Holder;
import io.tidewater.simulator.cluster.JobCopy;
import io.tidewater.simulator.world.Dice;
import io.tidewater.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Clients that write, checkpoint, scan and change a few tables at random, and are themselves paused and killed. */
final class Workload {
    private static final int MOST_UNFINISHED = 60;
    private static final int MOST_WRITERS = 8;

    /** From docs/batch-jobs.md. */
    private static final int HOLDERS_REMEMBERED = 8;

    private enum Action {
        APPEND(40),
        OPEN(6),
        OPEN_TRANSACTION(4),
        COMMIT(10),
        REPLACE(2),
        RUN_JOB(4),
        DELETE(3),
        CHECKPOINT(10),
        SEAL(3),
        FINISH_SAVED_TICKET(3),
        SCAN(10),
        SCAN_BASE(3),
        CREATE(2),
        LIST(3),
        ADD_COLUMN(1),
        SORT(1),
        DROP(1),
        KILL_CLIENT(2),
        PAUSE_CLIENT(1);

        final int usualWeight;

        Action(int usualWeight) {
            this.usualWeight = usualWeight;
        }
    }

    private record Operation(
            Action action, Client client, TableName table, String what, CompletableFuture<?> outcome) {}

    private record Held(Client client, Client.Writer writer) {}

    private record Idle(Client client, Holder holder, long openedAt) {}

    private record Sort(TableName table, List<String> terms, CompletableFuture<?> outcome) {}

    private record Created(String tableId, long step) {}

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final boolean upgraded;
    private final List<TableName> tables;
    private final List<Action> actions = new ArrayList<>();
    private final double meanGapMillis;
    private final List<Client> clients = new ArrayList<>();
    private final List<Held> writers = new ArrayList<>();
    private final List<Idle> holders = new ArrayList<>();
    private final List<Client.SavedTicket> tickets = new ArrayList<>();
    private final List<Operation> unfinished = new ArrayList<>();
    private final Map<TableName, Created> created = new HashMap<>();
    private final Map<String, List<CompletableFuture<?>>> opens = new HashMap<>();

    private final List<Sort> sorts = new ArrayList<>();

    /** For each table, the step at which each commit ended. One that has not may be stored at any time. */
    private final Map<TableName, List<Long>> commitEnds = new HashMap<>();

    /** Opens that were under way beside another of the same stream, and sorts beside one by other terms. */
    private final IdentityHashMap<CompletableFuture<?>, Boolean> contested = new IdentityHashMap<>();

    private int mostUnfinished = MOST_UNFINISHED;
    private int clientsMade;
    private int jobsStopped;
    private boolean stopped;

    /** @param upgraded whether the cluster begins at an earlier level */
    Workload(Cluster cluster, boolean upgraded) {
        this.upgraded = upgraded;
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.dice();
        this.tables = IntStream.range(0, dice.between(1, 4))
                .mapToObj(i -> new TableName("sim", "t" + i + "_" + dice.between(0, 99)))
                .toList();
        this.meanGapMillis = dice.pick(List.of(40, 100, 300));
        for (Action action : Action.values()) {
            boolean needed = action == Action.APPEND || action == Action.OPEN || action == Action.CREATE;
            IntStream.range(0, action.usualWeight * dice.between(needed ? 1 : 0, 2))
                    .forEach(_ -> actions.add(action));
        }
    }

    List<String> clientNames() {
        return clients.stream().map(client -> client.host().name()).toList();
    }

    void start() {
        IntStream.range(0, dice.between(2, 4)).forEach(_ -> addClient());
        tables.forEach(table -> act(Action.CREATE, dice.pick(clients), table));
        actLater();
    }

    /** Starts nothing more. What has begun carries on. */
    void stop() {
        stopped = true;
        clients.forEach(client -> client.host().wake());
    }

    /** What living clients still wait for. */
    List<String> unfinished() {
        forgetFinished();
        return unfinished.stream().map(Operation::what).toList();
    }

    /** A listing or a job is of no one table, and needs other shards too. */
    List<String> unfinished(Predicate<TableName> of) {
        forgetFinished();
        return unfinished.stream()
                .filter(operation -> operation.action != Action.LIST
                        && operation.action != Action.RUN_JOB
                        && of.test(operation.table))
                .map(Operation::what)
                .toList();
    }

    List<TableName> tables() {
        return tables;
    }

    /** Starts again, with the same clients and their connections. What is stuck holds up nothing new. */
    void resume() {
        stopped = false;
        mostUnfinished = Integer.MAX_VALUE;
        actLater();
    }

    void killClients() {
        clients.forEach(client -> client.host().kill());
    }

    private void forgetFinished() {
        unfinished.removeIf(operation ->
                operation.outcome.isDone() || operation.client.host().dead());
    }

    private void addClient() {
        String name = "client-" + clientsMade++;
        clients.add(dice.chance(0.3) ? Client.behindBalancer(cluster, name) : new Client(cluster, name));
    }

    private void actLater() {
        world.after(dice.millis(meanGapMillis / 50, meanGapMillis * 5), () -> {
            if (!stopped) {
                forgetFinished();
                if (unfinished.size() < mostUnfinished) {
                    act(dice.pick(actions), dice.pick(clients), dice.pick(tables));
                }
                actLater();
            }
        });
    }

    private void act(Action action, Client client, TableName table) {
        switch (action) {
            case APPEND -> append(client, table);
            case OPEN -> open(client, table);
            case OPEN_TRANSACTION -> openTransaction(client, table);
            case COMMIT, REPLACE -> commit(action, client, table);
            case RUN_JOB -> runJob(client, table);
            case DELETE -> {
                long least = recentRowId();
                track(
                        action,
                        client,
                        table,
                        client.delete(table, least, dice.chance(0.5) ? Long.MAX_VALUE : least + dice.between(0, 500)));
            }
            case CHECKPOINT -> track(action, client, table, client.checkpoint(table));
            case SEAL -> track(action, client, table, client.seal(table), tickets::add);
            case FINISH_SAVED_TICKET -> {
                if (!tickets.isEmpty()) {
                    Client.SavedTicket saved = dice.pick(tickets);
                    track(action, client, saved.ticket().table(), saved.began(), client.finish(saved), _ -> {});
                }
            }
            case SCAN, SCAN_BASE -> track(action, client, table, client.scan(table, action == Action.SCAN_BASE));
            case CREATE ->
                track(
                        action,
                        client,
                        table,
                        create(client, table),
                        made -> created.put(table, new Created(made.id(), world.steps())));
            case LIST -> track(action, client, table, client.list());
            case ADD_COLUMN -> track(action, client, table, client.changeColumns(table));
            case SORT -> sort(client, table);
            case DROP -> track(action, client, table, client.drop(table), _ -> act(Action.CREATE, client, table));
            case KILL_CLIENT -> {
                world.note(() -> "== " + client.host() + " is killed");
                client.host().kill();
                clients.remove(client);
                writers.removeIf(held -> held.client.equals(client));
                holders.removeIf(idle -> idle.client.equals(client));
                addClient();
            }
            case PAUSE_CLIENT -> {
                client.host().pause();
                world.after(dice.millis(10, 10_000), client.host()::wake);
            }
        }
    }

    /** A third of the tables have a primary key, in each of its three modes, unless the cluster begins below the level of keys. */
    private CompletableFuture<TableDefinition> create(Client client, TableName table) {
        int tablets = dice.pick(List.of(1, 1, 2, 3, 4));
        int kind = Math.floorMod(table.toString().hashCode(), 9);
        return upgraded || kind >= 3
                ? client.createTable(table, tablets)
                : client.createTable(
                        table, new PrimaryKey.ByName(List.of("key"), kind == 1 ? "version" : null, kind == 2));
    }

    private void open(Client client, TableName table) {
        // Few names, so that writers often preempt each other.
        String stream = cluster.auditors().ledger().losses().streamName(table, dice.between(0, 3));
        CompletableFuture<Client.Writer> opened = client.open(table, stream);
        List<CompletableFuture<?>> rivals = opens.computeIfAbsent(table + "/" + stream, _ -> new ArrayList<>());
        rivals.removeIf(CompletableFuture::isDone);
        rivals.add(opened);
        if (rivals.size() > 1) {
            rivals.forEach(rival -> contested.put(rival, true));
        }
        track(Action.OPEN, client, table, opened, writer -> {
            writers.add(new Held(client, writer));
            if (writers.size() > MOST_WRITERS) {
                writers.removeFirst();
            }
        });
    }

    private void sort(Client client, TableName table) {
        List<String> terms = dice.pick(List.of(List.of("id"), List.of("id desc"), List.<String>of()));
        var sort = new Sort(table, terms, client.sortBy(table, terms));
        sorts.removeIf(other -> other.outcome.isDone());
        for (Sort other : sorts) {
            if (other.table.equals(table) && !other.terms.equals(terms)) {
                contested.put(other.outcome, true);
                contested.put(sort.outcome, true);
            }
        }
        sorts.add(sort);
        track(Action.SORT, client, table, sort.outcome);
    }

    /** It takes the streams' names, which must not matter to either. */
    private void openTransaction(Client client, TableName table) {
        String name = cluster.auditors().ledger().losses().streamName(table, dice.between(0, 1));
        long began = world.steps();
        track(
                Action.OPEN_TRANSACTION,
                client,
                table,
                Holder.open(cluster, client, table, name),
                holder -> rest(new Idle(client, holder, began)));
    }

    /** Its copies often overlap. One whose output has been dropped is stopped for good, so the next takes another name. */
    private void runJob(Client client, TableName input) {
        int stoppedBefore = jobsStopped;
        List<TableName> outputs = Stream.concat(
                        Stream.of(dice.pick(tables)), tables.stream().filter(_ -> dice.chance(0.7)))
                .distinct()
                .toList();
        int rows = dice.between(1, 12);
        CompletableFuture<Long> run = JobCopy.open(cluster, client, "job" + stoppedBefore, List.of(input))
                .thenCompose(copy -> copy.commit(outputs, rows))
                .whenComplete((_, failure) -> {
                    if (failure != null && TidewaterException.from(failure).code() == ErrorCode.OUTPUT_CHANGED) {
                        jobsStopped = Math.max(jobsStopped, stoppedBefore + 1);
                    }
                });
        track(Action.RUN_JOB, client, input, run);
    }

    private boolean jobMayFail(long began, ErrorCode code) {
        Ledger ledger = cluster.auditors().ledger();
        return ledger.losses().anySince(0)
                || switch (code) {
                    // Copies fence each other, and parts are kept for only a few seconds here.
                    case TRANSACTION_FENCED, NO_SUCH_PART, COMMIT_FORGOTTEN -> true;
                    case NO_SUCH_TABLE ->
                        tables.stream().anyMatch(table -> mayFail(Action.SCAN, table, began, began, false, code));
                    case OUTPUT_CHANGED -> ledger.mayHaveDroppedAny();
                    case LIMIT_EXCEEDED -> tables.stream().anyMatch(table -> cluster.couldNotEncode(table, began));
                    // Jobs need level 5.
                    case BAD_REQUEST -> upgraded;
                    default -> false;
                };
    }

    private void rest(Idle idle) {
        holders.add(idle);
        if (holders.size() > MOST_WRITERS) {
            holders.removeFirst();
        }
    }

    /** It often lies inside a batch. */
    private long recentRowId() {
        return cluster.auditors().ledger().nextRowId()
                - (long) dice.between(1, 20) * Batch.MOST_ROWS
                + dice.between(0, 3);
    }

    private void commit(Action kind, Client otherwiseOpener, TableName otherwiseTable) {
        if (holders.isEmpty()) {
            openTransaction(otherwiseOpener, otherwiseTable);
            return;
        }
        Idle idle = dice.chance(0.5) ? holders.getLast() : dice.pick(holders);
        holders.remove(idle);
        if (kind == Action.REPLACE && !idle.holder.hasKey()) {
            track(Action.COMMIT, idle.client, idle.holder.table(), idle.openedAt, replace(idle), _ -> {
                world.coverage().count("rows were replaced");
                rest(idle);
            });
            return;
        }
        CompletableFuture<Long> committed =
                dice.chance(0.25) ? commitParts(idle) : idle.holder.commit(dice.pick(List.of(0, 1, 3, 5, 12, 40)));
        track(Action.COMMIT, idle.client, idle.holder.table(), idle.openedAt, committed, _ -> rest(idle));
    }

    /** Half of the jobs read the table first. */
    private CompletableFuture<Long> replace(Idle idle) {
        int rows = dice.between(1, 12);
        long least = recentRowId();
        return least % 2 == 0
                ? idle.holder.replace(rows, least)
                : idle.client
                        .checkpoint(idle.holder.table())
                        .thenCompose(read -> idle.holder.replace(rows, least, read));
    }

    /** One task is run twice, and its first part is left out. */
    private CompletableFuture<Long> commitParts(Idle idle) {
        Holder holder = idle.holder;
        int staged = dice.between(1, 12);
        int rows = staged + dice.between(0, 2);
        Batch commit = holder.prepare(rows);
        return Futures.all(List.of(
                        holder.stage(idle.client, holder.prepare(2), 0, 2),
                        holder.stage(idle.client, commit, 0, staged / 2),
                        holder.stage(idle.client, commit, staged / 2, staged)))
                .thenCompose(parts -> holder.append(commit, staged, rows)
                        .thenCompose(_ -> holder.commit(commit, parts.subList(1, 3))));
    }

    private void append(Client otherwiseOpener, TableName otherwiseTable) {
        if (writers.isEmpty()) {
            act(Action.OPEN, otherwiseOpener, otherwiseTable);
            return;
        }
        Held held = dice.pick(writers);
        for (int batches = dice.chance(0.2) ? 3 : 1; batches > 0; batches--) {
            CompletableFuture<Long> appended = dice.chance(0.15)
                    ? held.writer.append(0)
                    : held.writer.append(dice.between(1, 6), dice.chance(0.6));
            track(Action.APPEND, held.client, held.writer.table(), held.writer.openedAt(), appended, _ -> {});
            appended.exceptionally(_ -> {
                writers.remove(held);
                return null;
            });
        }
    }

    private void track(Action action, Client client, TableName table, CompletableFuture<?> outcome) {
        track(action, client, table, outcome, _ -> {});
    }

    private <T> void track(
            Action action, Client client, TableName table, CompletableFuture<T> outcome, Consumer<T> then) {
        track(action, client, table, world.steps(), outcome, then);
    }

    /** {@code named} is the step at which the operation, or the stream or ticket that it uses, first named the table. */
    private <T> void track(
            Action action, Client client, TableName table, long named, CompletableFuture<T> outcome, Consumer<T> then) {
        long began = world.steps();
        String what = action + " of " + table + " by " + client.host() + " from step " + began;
        world.note(() -> what);
        unfinished.add(new Operation(action, client, table, what, outcome));
        if (action == Action.COMMIT) {
            List<Long> ends = commitEnds.computeIfAbsent(table, _ -> new ArrayList<>());
            int index = ends.size();
            ends.add(Long.MAX_VALUE);
            outcome.whenComplete((_, _) -> ends.set(index, world.steps()));
        }
        outcome.whenComplete((value, thrown) -> {
            if (thrown == null) {
                world.note(() -> what + " gave " + value);
                world.coverage().count("finished " + action);
                then.accept(value);
                return;
            }
            TidewaterException failure = TidewaterException.from(thrown);
            world.note(() -> what + " failed: " + failure.getMessage());
            world.coverage()
                    .count("failed " + action + " with " + failure.code().wireName());
            if (!mayFail(action, table, named, began, contested.containsKey(outcome), failure.code())) {
                world.fail(Promise.EverythingFinishes.broken(what + " failed: " + failure.getMessage())
                        .initCause(failure));
            }
        });
    }

    private long commitsSince(TableName table, long step) {
        return commitEnds.getOrDefault(table, List.of()).stream()
                .filter(end -> end >= step)
                .count();
    }

    private boolean mayFail(Action action, TableName table, long named, long began, boolean hadRival, ErrorCode code) {
        if (action == Action.RUN_JOB) {
            return jobMayFail(began, code);
        }
        Losses losses = cluster.auditors().ledger().losses();
        boolean undone = losses.touchedSince(table, named);
        return switch (code) {
            // What it names may have been given up: a ticket's seal, a stream or a schema.
            case NO_SUCH_STREAM, BAD_REQUEST -> undone;
            // An accepted loss ends every delete, as it ends every timeline.
            case BAD_TICKET -> undone || (action == Action.DELETE && losses.anySince(named));
            // It read one tablet before the loss and another after, and saw that they do not fit.
            case INTERNAL -> undone && action == Action.SCAN;
            case NO_SUCH_TABLE -> {
                Created known = created.get(table);
                yield known == null
                        || known.step >= named
                        || cluster.auditors().ledger().mayBeDropped(known.tableId);
            }
            case TRANSACTION_FENCED -> action == Action.COMMIT || undone || losses.wasShutSince(table, named);
            case COMMIT_FORGOTTEN ->
                (action == Action.SORT && (hadRival || undone))
                        || (action == Action.COMMIT && (undone || commitsSince(table, began) > HOLDERS_REMEMBERED));
            // Staged rows are encoded before they are acknowledged.
            case LIMIT_EXCEEDED -> action == Action.COMMIT && cluster.couldNotEncode(table, began);
            case NO_SUCH_TRANSACTION -> undone;
            // Parts are kept for only a few seconds here.
            case NO_SUCH_PART -> action == Action.COMMIT;
            // So are receipts.
            case ROWS_CHANGED, BAD_POSITION -> action == Action.COMMIT;
            case TABLE_EXISTS -> action == Action.CREATE;
            case SCHEMA_CONFLICT -> action == Action.ADD_COLUMN || action == Action.SORT;
            // An open whose answer was lost is fenced if another writer opens before it is repeated.
            case STREAM_FENCED ->
                action == Action.APPEND
                        || (action == Action.OPEN && hadRival)
                        || undone
                        || losses.wasShutSince(table, named);
            // A reader that outlasts the retention period, or cannot reach the store, fails loudly.
            case UNAVAILABLE -> action == Action.SCAN || action == Action.SCAN_BASE;
            default -> false;
        };
    }
}
