package io.tidewater.core.format.snapshot;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.core.format.Chain;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.SavedNamespace;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Exactly a shard's state after {@code position}.
 *
 * @param incarnation the same in every shard, and new after each accepted loss. Calls between shards carry it
 * @param promisedUntilMillis no receipt that any owner has given lasts longer
 * @param quota see {@link LogRecord.Quota}
 * @param fences the positions of links and of a split, which trimming must leave
 * @param chain absent before format 3
 * @param tombstones the ids of the tables that were dropped last
 */
public record Snapshot(
        ShardId shard,
        long position,
        long epoch,
        long incarnation,
        LogRecord.@Nullable Claim claim,
        boolean split,
        long writtenAtMillis,
        @Nullable Long promisedUntilMillis,
        @JsonProperty("ration") @Nullable Long quota,
        List<Long> fences,
        Chain chain,
        List<Link> lineage,
        List<String> tombstones,
        @JsonProperty("estates") List<InheritedPacks> inheritedPacks,
        List<UploadEpoch> uploads,
        List<String> garbagePacks,
        List<String> garbageFiles,
        List<Pack> packs,
        List<Schema> schemas,
        List<SavedTablet> tablets,
        List<SavedNamespace> namespaces) {
    @Override
    public Chain chain() {
        return Objects.requireNonNullElse(chain, Chain.UNLINKED);
    }

    /** A claim's position, and a hash of what no other claim there would share. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"position", "hash"})
    public record Link(long position, int hash) {}

    /** A pack that holds unmerged rows. */
    public record Pack(String key, int sizeBytes) {}

    /** The state of a first shard before its log begins, at position 1. */
    public static Snapshot empty(ShardId shard) {
        return bare(shard, 0, false, List.of(), Chain.UNLINKED);
    }

    /**
     * Stands in for a split shard's last state once both children have snapshots. It stays for ever, because a node that
     * found no snapshot would take the trimmed log for a new one.
     */
    public static Snapshot marker(InheritedPacks inherited) {
        return bare(inherited.ancestor(), inherited.position() + 1, true, inherited.fences(), inherited.chain());
    }

    private static Snapshot bare(ShardId shard, long position, boolean split, List<Long> fences, Chain chain) {
        return new Snapshot(
                shard, position, 0, 0, null, split, 0, null, null, fences, chain, List.of(), List.of(), List.of(),
                List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of());
    }

    /** Whether this is a split shard's last state, from which its children start. */
    public boolean canPassOn() {
        return split && claim != null;
    }

    /** A child's first state. Positions and epochs carry on, and the lower child takes over what is left to delete. Both take the ledger, since each must look for orphans in its own tables' folders. */
    public Snapshot childState(ShardId child) {
        boolean inherits = child.start() == shard.start();
        List<SavedTablet> own = tablets.stream()
                .filter(tablet -> child.contains(HashSpace.positionOf(tablet.table(), tablet.index())))
                .toList();

        return new Snapshot(
                child,
                position,
                epoch,
                incarnation,
                null,
                false,
                writtenAtMillis,
                promisedUntilMillis,
                quota,
                List.of(),
                Chain.UNLINKED,
                lineage,
                tombstones,
                inherits ? inheritedPacks : List.of(),
                uploads,
                inherits ? garbagePacks : List.of(),
                inherits ? garbageFiles : List.of(),
                packs,
                schemas,
                own,
                namespaces);
    }

    /** Leaves out the rows that are only in the log. It may be stored once later records have packed or merged them. */
    public Snapshot withoutRows() {
        return new Snapshot(
                shard,
                position,
                epoch,
                incarnation,
                claim,
                split,
                writtenAtMillis,
                promisedUntilMillis,
                quota,
                fences,
                chain(),
                lineage,
                tombstones,
                inheritedPacks,
                uploads,
                garbagePacks,
                garbageFiles,
                packs,
                schemas,
                tablets.stream().map(SavedTablet::withoutRows).toList(),
                namespaces);
    }

    /** It lies with the log that follows it. */
    public LogFolder folder() {
        return chain().last().folderOf(shard.name());
    }

    public String key() {
        return folder().snapshot(position);
    }

    /** At whatever level its contents need, which the envelope names. */
    public byte[] encode() {
        return Envelope.SNAPSHOT.write(this, Levels.NEWEST);
    }

    /** For a cluster at this level. */
    public byte[] encode(int level) {
        return Envelope.SNAPSHOT.write(this, level);
    }

    public static Snapshot decode(String key, byte[] bytes) {
        Snapshot snapshot = Envelope.SNAPSHOT.read(key, bytes, Snapshot.class);
        if (snapshot.shard() == null) {
            throw new TidewaterException(ErrorCode.CORRUPT, "object " + key + " names no shard");
        }
        if (!snapshot.key().equals(key)) {
            throw new TidewaterException(ErrorCode.CORRUPT, "object " + key + " holds " + snapshot.key());
        }
        return snapshot;
    }
}
