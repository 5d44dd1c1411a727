package io.tidewater.server.tables;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Position;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.AddedBucket;
import io.tidewater.core.format.TableFolders;
import io.tidewater.lake.IcebergLake;
import io.tidewater.lake.history.Replacements;
import io.tidewater.lake.iceberg.IcebergSchemas;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.lake.iceberg.Snapshot;
import io.tidewater.lake.keys.KeyHistory;
import io.tidewater.lake.object.CheckedKeys;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.server.calls.ReplyMemory;
import io.tidewater.server.http.Requester;
import io.tidewater.store.ObjectStore;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the version of a table that a {@link PinnedName} stands for. */
public final class PinnedVersions {
    /** A table's name, and the id after its {@code @} if it has one. */
    public record Name(TableName table, @Nullable String pin) {
        public static Name parse(String text) {
            // Trino takes no @ in a table's name, so the id may also follow a ~.
            int at = text.replace('~', PinnedName.SEPARATOR).indexOf(PinnedName.SEPARATOR);
            return at < 0
                    ? new Name(TableName.parse(text), null)
                    : new Name(TableName.parse(text.substring(0, at)), text.substring(at + 1));
        }
    }

    /**
     * The table as it was then, without any columns added since.
     *
     * @param current the table's version now, which alone knows the positions that have been undone
     */
    public record Version(
            TableDefinition definition,
            BaseTable base,
            byte[] metadataJson,
            Position position,
            Map<String, String> properties,
            BaseTable current) {
        /** The sequence above which this version's rows are new to this reader. One at 0 has no row that could have been replaced. */
        public long sequenceOf(ScanRequest request) {
            long since = request.since() == null ? 0 : current.sequenceOf(definition, request.since(), position);
            if (since > 0 && request.changes()) {
                KeyHistory.in(properties).requireChangesSince(since, definition.name());
            }
            if (since > 0 && !request.includeReplacements()) {
                Replacements.in(properties).requireNoneAfter(since, definition);
            }
            return since;
        }
    }

    /** What a scan needs of a metadata file. Its schemas are skipped, since parsed they would be most of it. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    record Head(String tableUuid, int currentSchemaId, Map<String, String> properties, List<Snapshot> snapshots) {
        /** Cutting a file into its parts is several times as quick as parsing it, but makes a copy of it all. */
        static Head of(String key, byte[] json) {
            if (json.length > MetadataFiles.SMALL_BYTES) {
                return Metadata.parse(key, json, Head.class);
            }
            Metadata parts = Metadata.parseLazily(key, json);
            return new Head(parts.tableUuid(), parts.currentSchemaId(), parts.properties(), parts.snapshots());
        }
    }

    /** By the identity of the file's bytes, which its readers share. */
    private final Cache<byte[], Head> heads =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private final MetadataFiles files = new MetadataFiles();
    private final ClientLogic client;
    private final ObjectStore store;
    private final IcebergLake lake;

    public PinnedVersions(ClientLogic client, ObjectStore store, IcebergLake lake) {
        this.client = client;
        this.store = store;
        this.lake = lake;
    }

    /**
     * The sender chooses the key, and a table's id, so the file must prove to be this table's by where it lies. Unless
     * it is the newest, it comes from the store: the lake's cache could outlive the files that it names.
     */
    public Version fetch(Requester sender, TableName table, String pin) {
        return Expiry.outlast(_ -> fetchOnce(sender, table, pin));
    }

    private Version fetchOnce(Requester sender, TableName table, String pin) {
        Reply.Table current = sender.await(client.tables(sender).describe(table));
        TableDefinition now = current.definition();
        String folders = TableFolders.of(now).stem();
        String key = PinnedName.metadataKey(pin)
                .filter(named -> named.startsWith(folders) || !named.startsWith(TableFolders.ALL))
                .filter(named -> isInABucket(sender, named))
                .orElseThrow(() -> unknown(table));
        byte[] json = sender.await(files.share(
                key,
                () -> MetadataFiles.inTurn(
                        table,
                        2 * ReplyMemory.sizeOf(current),
                        () -> key.equals(current.base().metadataKey())
                                ? lake.metadataJson(key)
                                : store.find(key)
                                        .thenApply(found ->
                                                CheckedKeys.verify(key, found.orElseThrow(() -> unknown(table)))))));
        Head metadata = heads.get(json, _ -> Head.of(key, json));
        if (!metadata.tableUuid().equals(now.id()) || metadata.currentSchemaId() > now.schemaId()) {
            throw unknown(table);
        }

        Snapshot snapshot =
                metadata.snapshots().isEmpty() ? null : metadata.snapshots().getLast();
        BaseTable base = snapshot == null
                ? new BaseTable(key, null, null, false)
                : new BaseTable(key, new LakeStore(store).keyOf(snapshot.manifestList()), snapshot.snapshotId(), false);
        var version = new Version(
                now.upTo(metadata.currentSchemaId()),
                base,
                json,
                Metadata.positionIn(metadata.properties()).orElseGet(() -> base.position(now)),
                metadata.properties(),
                current.base());
        if (!key.startsWith(folders) && !isInHistory(sender, version, current.base())) {
            throw unknown(table);
        }
        // After an accepted loss, the numbers of a version's schemas may stand for others.
        if (current.base().timeline().branch() != 0
                && !key.equals(current.base().metadataKey())
                && !hasOwnSchemas(version)) {
            throw unknown(table);
        }
        return version;
    }

    /** This node may not have heard of an added bucket yet, and only the store can say that there is none. */
    private boolean isInABucket(Requester sender, String key) {
        if (store.buckets().numberOf(key).isEmpty()) {
            sender.await(AddedBucket.learnAll(store));
        }
        return store.buckets().numberOf(key).isPresent();
    }

    /** Format 1 put files in no table's folder. Such a version must show nothing that the table itself does not reach. */
    private boolean isInHistory(Requester sender, Version version, BaseTable current) {
        String list = version.base().manifestListKey();
        if (list == null) {
            return hasOwnSchemas(version);
        }
        // A copy, because other readers may share a cached future, and this one's leaving cancels it.
        return list.equals(current.manifestListKey())
                || sender.await(lake.keysOf(current).copy()).contains(list);
    }

    private static boolean hasOwnSchemas(Version version) {
        Metadata metadata = Metadata.parse(version.base().metadataKey(), version.metadataJson());
        return IcebergSchemas.areListedIn(metadata, version.definition().schemas());
    }

    private static TidewaterException unknown(TableName table) {
        return new TidewaterException(
                ErrorCode.NO_SUCH_TABLE,
                table + " has no such version: the receipt has expired, or is another table's");
    }
}
