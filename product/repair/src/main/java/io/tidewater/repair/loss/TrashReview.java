package io.tidewater.repair.loss;

import static io.tidewater.api.time.Futures.await;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.TrashFate;
import io.tidewater.core.format.TrashKey;
import io.tidewater.core.format.TrashList;
import io.tidewater.core.shard.state.ReferencedObjects;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Finds the trash lists that may name objects which are in use again, now that logs are wound back. It blocks. */
public final class TrashReview {
    private static final int AT_ONCE = 32;

    /** A node has begun to empty such a list. Only a cluster in another place is out of its reach. */
    public static final class DeletionUnderWay extends TidewaterException {
        private static final long serialVersionUID = 1;

        private DeletionUnderWay(String list) {
            super(
                    ErrorCode.CORRUPT,
                    "a node may have begun to delete the objects in " + list
                            + ", which the shortened log may need again, and a"
                            + " deletion cannot be called back. Put the log's missing objects back, or copy what is left"
                            + " to a new cluster with `tidewater restore`");
        }
    }

    /** @param relatives the wound-back shards under the same first shard as the one that filed it */
    private record Doubted(String key, TrashKey filing, List<DamagedLog> relatives, boolean namesWhatIsInUse) {}

    private final ObjectStore store;
    private final long nowMillis;
    private final Set<String> inUse = new HashSet<>();

    /** Notes what the shards use, so it comes before they are repaired. */
    TrashReview(ObjectStore store, List<DamagedLog> shards, long nowMillis) {
        this.store = store;
        this.nowMillis = nowMillis;
        for (DamagedLog left : shards) {
            left.state().packReferences().packs().forEach(pack -> inUse.add(pack.key()));
            left.state().tablets().stream()
                    .filter(tablet -> !tablet.isDropped())
                    .flatMap(TrashReview::usedBy)
                    .forEach(inUse::add);
        }
    }

    /** Fails if {@link #spare} would, as things stand. Changes nothing. */
    void requireSparable(List<String> unsafe) {
        unsafe.stream()
                .filter(list -> mayBeEmptiedUnseen(list)
                        || await(TrashFate.find(store, list)).equals(Optional.of(TrashFate.EMPTIED)))
                .forEach(this::requireGone);
    }

    /** Makes sure that these lists never delete anything, whichever nodes wake and whatever lands later. */
    void spare(List<String> unsafe) {
        unsafe.stream()
                .map(key -> TrashKey.permittedBy(key).orElse(key))
                .distinct()
                .filter(list -> mayBeEmptiedUnseen(list) || !await(TrashFate.SPARED.settle(store, list)))
                .forEach(this::requireGone);
    }

    /** A node of format 1 or 2 stores no fate, and may have been paused amid any of its lists that is due. */
    private boolean mayBeEmptiedUnseen(String key) {
        return Keys.numberIn(key) <= nowMillis
                && TrashKey.permittedBy(key).isEmpty()
                && await(store.find(key))
                        .filter(bytes ->
                                !Envelope.isDamaged(bytes) && Envelope.versionAt(ByteBuffer.wrap(bytes)) < Levels.FIRST)
                        .isPresent();
    }

    /** A list goes only after all that it names, so the objects that it took are simply missing. */
    private void requireGone(String list) {
        if (await(store.find(list)).isPresent()) {
            throw new DeletionUnderWay(list);
        }
    }

    /** The keys of the lists, and of their permits. */
    List<String> unsafe(List<DamagedLog> woundBack) {
        var stored = new LinkedHashSet<>(await(store.list(Keys.TRASH)));
        List<Doubted> lists = stored.stream()
                .gather(Gatherers.mapConcurrent(
                        AT_ONCE, key -> read(key, woundBack).toList()))
                .flatMap(List::stream)
                .toList();
        return lists.stream()
                .filter(list -> list.namesWhatIsInUse()
                        // A list that has yet to land cannot be judged.
                        || !TrashKey.permittedBy(list.key())
                                .map(stored::contains)
                                .orElse(true)
                        || list.relatives().stream().anyMatch(left -> mayBeLater(list.filing(), left)))
                .map(Doubted::key)
                .toList();
    }

    private Stream<Doubted> read(String key, List<DamagedLog> woundBack) {
        List<DamagedLog> relatives = woundBack.stream()
                .filter(left -> key.startsWith(Keys.trashOf(left.shard())))
                .toList();
        return TrashKey.of(key).stream()
                .filter(_ -> !relatives.isEmpty() && TrashKey.decidedBy(key).isEmpty())
                .map(filing -> new Doubted(key, filing, relatives, namesWhatIsInUse(key)));
    }

    /** A damaged list may name anything. */
    private boolean namesWhatIsInUse(String key) {
        return await(store.find(key))
                .filter(bytes -> Envelope.isDamaged(bytes)
                        || !Collections.disjoint(
                                inUse,
                                Envelope.TRASH.read(key, bytes, TrashList.class).keys()))
                .isPresent();
    }

    /** Whether the lost part may have filed it. An earlier release's key does not say where its log stood. */
    private static boolean mayBeLater(TrashKey filing, DamagedLog left) {
        String name = left.shard().name();
        return (name.startsWith(filing.shard()) || filing.shard().startsWith(name))
                && (filing.position() == 0 || filing.position() > left.state().position());
    }

    private static Stream<String> usedBy(Tablet tablet) {
        return Stream.concat(
                ReferencedObjects.of(tablet),
                Stream.of(TableFolders.of(tablet.definition()).stem()));
    }
}
