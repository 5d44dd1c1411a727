package io.tidewater.repair.restore;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.backup.RunEntry;
import io.tidewater.repair.copy.Runs;
import io.tidewater.repair.copy.Workshop;
import io.tidewater.store.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cluster that a restore makes: its names, and the objects that its buckets have so far. Every name follows from the
 * restore's first run and from what is copied, so a later run finds what a killed one stored. Thread-safe.
 */
final class NewCluster {
    /** No owner has this epoch, so no ledger takes these uploads for its orphans (rule R12). */
    private static final long EPOCH = 0;

    /** Large enough that two objects of a folder with the same name and checksum never share one. */
    private static final long UPLOAD_NUMBERS = 1_000_000_000_000_000L;

    private static final Pattern UPLOAD_IN_KEY = Pattern.compile("^(?:\\d+-\\d{3}[ab]*-)?\\d+-");

    private final ObjectStore store;
    private final Workshop shop;
    private final RunEntry first;
    private final ShardMap shards;
    private final Set<String> stored = ConcurrentHashMap.newKeySet();

    private NewCluster(ObjectStore store, Workshop shop, RunEntry first) {
        this.store = store;
        this.shop = shop;
        this.first = first;
        this.shards = new ShardMap(first.source().shards());
    }

    static CompletableFuture<NewCluster> open(ObjectStore store, Workshop shop, RunEntry first) {
        var cluster = new NewCluster(store, shop, first);
        return Futures.all(Stream.concat(
                                IntStream.range(0, 10).mapToObj(digit -> Keys.UPLOADS + digit),
                                IntStream.range(0, 16).mapToObj(digit -> TableFolders.ALL + Integer.toHexString(digit)))
                        .map(prefix -> store.list(prefix).thenAccept(cluster.stored::addAll))
                        .toList())
                .thenApply(_ -> cluster);
    }

    ObjectStore store() {
        return store;
    }

    List<ShardId> shards() {
        return shards.shards();
    }

    long createdAtMillis() {
        return first.beganAtMillis();
    }

    /** By the store's clock, as the nodes will tell the time. */
    long nowMillis() {
        long own = shop.loop().wallMillis();
        return store.storeTime(Runs.OF_A_RESTORE)
                .map(time -> time.nearestTo(own))
                .orElse(own);
    }

    /** With an id of its own, so that no token, ticket or call of the old cluster names it. */
    TableDefinition renew(TableDefinition old) {
        String id = hashOf(first.id() + "/" + old.name() + "/" + old.id()).toString();
        return new TableDefinition(old.name(), id, old.tablets(), old.schemas(), old.partitionBy())
                .withRules(old.rules())
                .withPrimaryKey(old.primaryKey());
    }

    ShardId shardOf(TableName table, int tablet) {
        return shards.shardAt(HashSpace.positionOf(table, tablet));
    }

    /** What the keys of the table's objects start with, up to the upload's number. */
    String uploadsOf(TableDefinition table) {
        return TableFolders.uploadsIn(
                TableFolders.of(table).current(store.buckets()), Keys.uploadsOf(shardOf(table.name(), 0), EPOCH));
    }

    /** The start of a key under {@code uploads}, for whatever is made from {@code original}. */
    static String prefixFor(String uploads, String original) {
        return Keys.upload(uploads, Math.floorMod(hashOf(original).getLeastSignificantBits(), UPLOAD_NUMBERS));
    }

    static String keyFor(String uploads, String original) {
        String name = original.substring(original.lastIndexOf('/') + 1);
        return prefixFor(uploads, original) + UPLOAD_IN_KEY.matcher(name).replaceFirst("");
    }

    static String packKey(ShardId shard, String contents) {
        return prefixFor(Keys.uploadsOf(shard, EPOCH), contents) + Keys.PACK;
    }

    boolean has(String key) {
        return stored.contains(key);
    }

    CompletableFuture<Void> put(String key, byte[] bytes) {
        return has(key) ? Futures.done() : shop.upload(store, key, bytes).thenRun(() -> stored.add(key));
    }

    /** What this run or an earlier one stored in vain. */
    List<String> storedBut(Set<String> used) {
        return stored.stream().filter(key -> !used.contains(key)).sorted().toList();
    }

    private static UUID hashOf(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8));
    }
}
