package io.tidewater.repair.loss;

import static io.tidewater.api.time.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.ShardMap;
import io.tidewater.core.format.TrashFate;
import io.tidewater.core.format.TrashKey;
import io.tidewater.core.format.TrashList;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.core.shard.state.Reconciler;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.lake.IcebergLake;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RetryingStore;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table has a tablet in each of two shards, and the one away from its home holds a row. */
class RepairTest {
    private static final TableName NAME = TableName.parse("web.clicks");
    private static final TableDefinition TABLE =
            new TableDefinition(NAME, "id", 2, List.of(Schema.parse("id long")), List.of());
    private static final TabletRef HOME = new TabletRef(NAME, "id", 0);
    private static final TabletRef AWAY = new TabletRef(NAME, "id", 1);
    private static final String STREAM = IntStream.range(0, 99)
            .mapToObj(i -> "s" + i)
            .filter(name -> HashSpace.tabletOf(name, 2) == 1)
            .findFirst()
            .orElseThrow();
    private static final long NOW = 1_800_000_000_000L;

    @AutoClose
    private final ThreadScheduler timers = new ThreadScheduler("store", Throwable::printStackTrace);

    private final MemoryBucket bucket = new MemoryBucket("s3://lake/test");
    private final ObjectStore store = new RetryingStore(bucket, timers);
    private final ShardState home = new ShardState(Snapshot.empty(shardOf(HOME)));
    private final ShardState away = new ShardState(Snapshot.empty(shardOf(AWAY)));
    private int appended;

    @BeforeEach
    void write() {
        await(ClusterFile.openOrCreate(store, ClusterFile.fresh(2)));
        bucket.put("metadata", new byte[1]);
        log(home, new LogRecord.Claim("http://node", "run"));
        log(home, new LogRecord.Create(TABLE, new BaseTable("metadata", null, null, false), 0));
        log(away, new LogRecord.Claim("http://node", "run"));
        log(away, new LogRecord.Install(TABLE, 1, 0));
        log(away, new LogRecord.Open(AWAY, STREAM, "writer", 0));
        append();
    }

    @Test
    void aPlanChangesNothingAndNamesTheTableThatWouldVanish() {
        log(home, new LogRecord.Seal(HOME));
        bucket.delete(List.of(Keys.log(home.shard(), 2)));
        var before = new TreeMap<>(bucket.objects());

        Repair.Plan plan = planOf(store);

        assertThat(plan.losses()).containsExactly(new Repair.Loss(home.shard().name(), 1, 3));
        assertThat(plan.vanished()).containsExactly(NAME);
        assertThat(bucket.objects()).isEqualTo(before);
    }

    @Test
    void itCanBeKilledAtAnyWriteAndRunAgain() {
        loseTheHomesEnd();
        var damaged = new TreeMap<>(bucket.objects());
        int survived = 0;
        for (boolean killed = true; killed; survived++) {
            bucket.delete(List.copyOf(bucket.objects().keySet()));
            damaged.forEach(bucket::put);
            var left = new AtomicInteger(survived);
            killed = catchThrowable(() -> accept(beforeEachWrite(() -> {
                        if (left.getAndDecrement() <= 0) {
                            throw new IllegalStateException("killed");
                        }
                    })))
                    != null;

            accept(store);

            assertThat(rowsAway()).isEqualTo(1);
            assertThat(stored(HOME).numbering()).isEqualTo(stored(AWAY).numbering());
            assertThat(stored(HOME).numbering().base()).isPositive();
            assertThat(planOf(store).barred()).isEmpty();
        }
        assertThat(survived).isGreaterThan(4);
    }

    @Test
    void aRestoreInPlaceThatTheLastReleaseLeftHalfDoneIsFinished() {
        var fence = new LogObject(
                home.shard().name(),
                home.position() + 1,
                Reconciler.LEAP,
                NOW,
                List.of(new LogRecord.Claim("accept-loss", "restore")));
        bucket.put(Keys.log(home.shard(), fence.position()), Envelope.LOG.write(fence, 2));
        assertThat(planOf(store).barred()).containsExactly(home.shard().name());

        accept(store);

        assertThat(new StoredCluster(store).tables()).hasSize(1);
        assertThat(rowsAway()).isEqualTo(1);
    }

    @Test
    void anOwnerThatWritesAllTheWhileKeepsWhatItStoredAndThenIsFenced() {
        loseTheHomesEnd();
        var turns = new AtomicInteger(5);

        accept(beforeEachWrite(() -> {
            if (turns.getAndDecrement() > 0) {
                append();
            }
        }));

        assertThat(appended).isGreaterThan(1);
        assertThat(rowsAway()).isEqualTo(appended);
        assertThat(bucket.objects()).containsKey(Keys.log(away.shard(), away.position() + 1));
    }

    @Test
    void noNodeCanClaimAShardBetweenItsBarAndItsNewState() {
        loseTheHomesEnd();
        String fence = Keys.log(away.shard(), away.position() + 1);
        assertThatThrownBy(
                () -> accept(beforeEachWrite(() -> assertThat(bucket.objects()).doesNotContainKey(fence))));

        assertThatThrownBy(() -> stored(AWAY)).hasMessageContaining("accept-loss");
        // An earlier release knows nothing of fences, and stops only at an object that does not follow on.
        assertThat(away.isContinuedBy(LogObject.decode(fence, bucket.objects().get(fence))))
                .isFalse();
    }

    @Test
    void aKilledRunIsFinishedThoughTheLostObjectHasComeBack() {
        log(home, new LogRecord.Seal(HOME));
        String lost = Keys.log(home.shard(), home.position());
        byte[] backup = bucket.objects().get(lost);
        log(home, new LogRecord.Seal(HOME));
        bucket.delete(List.of(lost));
        var fences = new AtomicInteger();
        assertThatThrownBy(() -> accept(
                beforeEachWrite(() -> assertThat(fences.getAndIncrement()).isLessThan(2))));
        bucket.put(lost, backup);

        accept(store);

        assertThat(rowsAway()).isEqualTo(1);
    }

    @Test
    void trashIsSetAsideIfTheLostPartFiledIt() {
        String sound = trash(home.shard(), home.position(), "old");
        String unsound = trash(home.shard(), home.position() + 1, "a file that only the metadata names");

        accept(store);

        assertThat(bucket.objects())
                .containsKeys(sound, Repair.GIVEN_UP + NOW + "/" + unsound)
                .doesNotContainKey(unsound);
    }

    @Test
    void anEarlierReleasesTrashIsSetAsideIfItsShardHasLostAnything() {
        String sound = Keys.trash(away.shard(), NOW, 1, 1);
        String unsound = Keys.trash(home.shard(), NOW, 1, 1);
        List.of(sound, unsound).forEach(key -> bucket.put(key, Envelope.TRASH.write(new TrashList(List.of("old")))));
        loseTheHomesEnd();

        accept(store);

        assertThat(bucket.objects()).containsKey(sound).doesNotContainKey(unsound);
    }

    @Test
    void aRunThatFinishesAKilledOneNamesTheStreamsThatItStopped() {
        var span = new LogRecord.Span(1, 1, 1);
        var base = new BaseTable("metadata", null, null, false);
        log(home, new LogRecord.Published(HOME, "metadata", base, List.of(span), null, List.of(), List.of()));
        loseTheHomesEnd();
        assertThatThrownBy(() ->
                accept(beforeEachWrite(() -> assertThat(bucket.objects().keySet())
                        .noneMatch(key -> key.startsWith(Keys.snapshotsOf(away.shard()))))));

        Repair.Plan rerun = planOf(store);

        assertThat(rerun.ahead()).containsExactly(NAME);
        assertThat(rerun.stopped()).containsExactly(NAME);
    }

    @Test
    void aTabletThatLacksAMergeWhichItsHomePublishedHasLostItsEnd() {
        log(away, new LogRecord.Seal(AWAY));
        var base = new BaseTable("metadata", null, null, false);
        var spans = List.of(new LogRecord.Span(1, 1, 1));
        log(home, new LogRecord.Published(HOME, "metadata", base, spans, null, List.of(), List.of()));

        assertOnlyItsEndIsGivenUp(away);

        assertThat(stored(AWAY).generations().retiredThrough()).isOne();
        // Or the published file would be swept as an orphan.
        new StoredCluster(store).forEachState(shardState -> {
            if (shardState.shard().equals(away.shard())) {
                assertThat(shardState.ledger().epochs()).isEmpty();
            }
        });
    }

    @Test
    void aHomeThatLacksTheTableOfATabletHasLostItsEnd() {
        bucket.delete(List.of(Keys.log(home.shard(), home.position())));

        assertThat(planOf(store).losses())
                .containsExactly(new Repair.Loss(home.shard().name(), 1, 2));
    }

    @Test
    void soHasAShardThatLacksATabletWhichItsHomeKnowsToBeMade() {
        log(home, new LogRecord.Installed(HOME, 1));
        for (long position = 2; position <= away.position(); position++) {
            bucket.delete(List.of(Keys.log(away.shard(), position)));
        }

        assertThat(planOf(store).losses())
                .containsExactly(new Repair.Loss(away.shard().name(), 1, 2));
        accept(store);
        assertThat(rowsAway()).isZero();
        assertThat(planOf(store).losses()).isEmpty();
    }

    @Test
    void soHasAHomeThatLacksASchemaWhichATabletHas() {
        log(away, new LogRecord.Install(TABLE.withSchema(TABLE.schema().addColumn("more", Type.parse("int"))), 1, 0));

        assertOnlyItsEndIsGivenUp(home);
    }

    @Test
    void theOwnerOfALogThatOnlySeemedShortIsFencedToo() {
        log(away, new LogRecord.Install(TABLE.withSchema(TABLE.schema().addColumn("more", Type.parse("int"))), 1, 0));

        accept(store);

        assertThat(log(home, new LogRecord.Seal(HOME))).isFalse();
    }

    /** Its own objects are all there, so only the position of that claim can stop it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneWhoseSuccessorsClaimIsLost(boolean onlyDamaged) {
        long claim = away.position() + 1;
        bucket.put(Keys.mark(away.shard().name(), claim + 3), new byte[0]);
        if (onlyDamaged) {
            bucket.put(Keys.log(away.shard(), claim), new byte[40]);
        }

        accept(store);

        assertThat(log(away, new LogRecord.Seal(AWAY))).isFalse();
        new StoredCluster(store).forEachState(shardState -> {
            if (shardState.shard().equals(away.shard())) {
                assertThat(shardState.fences()).as("what no trim deletes").contains(claim);
            }
        });
    }

    @Test
    void soIsOneThatALateSnapshotLetsPastTheBar() {
        long kept = away.position();
        IntStream.range(0, 5).forEach(_ -> append());
        bucket.delete(LongStream.rangeClosed(kept + 1, away.position())
                .mapToObj(position -> Keys.log(away.shard(), position))
                .toList());
        bucket.put(Keys.mark(away.shard().name(), kept + 1), new byte[0]);

        accept(beforeEachWrite(() -> {
            if (appended == 6 && bucket.objects().higherKey(Repair.GIVEN_UP).startsWith(Repair.GIVEN_UP)) {
                bucket.put(away.snapshot().key(), away.snapshot().encode());
                append();
            }
        }));

        assertThat(appended).isEqualTo(7);
        assertThat(log(away, new LogRecord.Seal(AWAY))).isFalse();
    }

    @Test
    void aLossThatNothingShowsInAnotherShardLeavesNoOwnerOrTicketEither() {
        String keptOrigin = away.origin();
        long kept = away.position();
        IntStream.range(0, 3).forEach(_ -> append());
        bucket.delete(LongStream.rangeClosed(kept + 1, away.position())
                .mapToObj(position -> Keys.log(away.shard(), position))
                .toList());
        String undoneOrigin = away.origin();
        loseTheHomesEnd();

        accept(store);
        append();

        assertThat(rowsAway()).isEqualTo(1);
        new StoredCluster(store).forEachState(shardState -> {
            if (shardState.shard().equals(away.shard())) {
                assertThat(shardState.descendsFrom(keptOrigin)).isTrue();
                assertThat(shardState.descendsFrom(undoneOrigin)).isFalse();
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noTokenOfAShortenedLogIsValidOrGivenAgain(boolean beingDropped) {
        if (beingDropped) {
            log(home, new LogRecord.Drop(HOME));
        }
        bucket.put(Keys.mark(away.shard().name(), away.position() + 1), new byte[0]);

        accept(store);

        assertThat(stored(AWAY).streams().stateOf(STREAM).orElseThrow().token()).isGreaterThan(Reconciler.LEAP);
    }

    /** Its owners would be refused every write, so the command must not find that there is nothing to do. */
    @Test
    void aClusterThatHasLostAllOfARunButTheEndOfItsIncarnationIsGivenAnother() {
        var before = Map.copyOf(bucket.objects());
        loseTheHomesEnd();
        accept(store);
        bucket.delete(bucket.objects().keySet().stream()
                .filter(key -> !key.contains("/ended/"))
                .toList());
        before.forEach(bucket::put);
        assertThat(planOf(store).barred())
                .contains(home.shard().name(), away.shard().name());

        accept(store);

        assertThat(planOf(store).barred()).isEmpty();
        assertThat(rowsAway()).isEqualTo(1);
    }

    @Test
    void shardsThatTwoRunsLeftInDifferentIncarnationsAreBroughtTogether() {
        loseTheHomesEnd();
        accept(store);
        String key = bucket.objects().lowerKey(Keys.snapshotsOf(away.shard()) + "~");
        var state = Envelope.SNAPSHOT.read(key, bucket.objects().get(key), ObjectNode.class);
        bucket.put(key, Envelope.SNAPSHOT.write(state.put("incarnation", NOW - 1)));
        assertThat(planOf(store).barred()).containsExactly(away.shard().name());

        accept(store);

        var incarnations = new HashSet<Long>();
        new StoredCluster(store).forEachState(shardState -> incarnations.add(shardState.incarnation()));
        assertThat(incarnations).containsExactly(NOW + 1);
        assertThat(rowsAway()).isEqualTo(1);
    }

    @Test
    void aListThatANodeHasBegunToEmptyIsARefusalThatChangesNothing() {
        String list = trash(home.shard(), home.position() + 1, "metadata");
        await(TrashFate.EMPTIED.settle(store, list));
        var before = new TreeMap<>(bucket.objects());

        assertThatThrownBy(() -> accept(store)).hasMessageContainingAll(list, "tidewater restore");

        assertThat(bucket.objects()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void soIsAnEarlierFormatsListThatIsDueSinceItsEmptierLeavesNoSign(int format) {
        byte[] contents = Envelope.TRASH.write(new TrashList(List.of("metadata")), format);
        String due = Keys.trash(home.shard(), NOW, 1, 1);
        String notDue = Keys.trash(home.shard(), NOW + Duration.ofHours(1).toMillis(), 1, 2);
        List.of(due, notDue).forEach(key -> bucket.put(key, contents));
        loseTheHomesEnd();
        var before = new TreeMap<>(bucket.objects());

        assertThatThrownBy(() -> accept(store)).hasMessageContainingAll(due, "tidewater restore");
        assertThat(bucket.objects()).isEqualTo(before);

        bucket.delete(List.of(due));
        accept(store);
        assertThat(bucket.objects()).containsKey("metadata").doesNotContainKey(notDue);
    }

    @Test
    void ofAnEmptierAndTheCommandExactlyOneWins() {
        String list = trash(home.shard(), home.position() + 1, "metadata");
        var damaged = new TreeMap<>(bucket.objects());
        var outcomes = new HashSet<Boolean>();
        for (int write = 0; write < 8; write++) {
            bucket.delete(List.copyOf(bucket.objects().keySet()));
            damaged.forEach(bucket::put);
            var left = new AtomicInteger(write);
            var mayDelete = new CompletableFuture<Boolean>();

            Throwable refusal = catchThrowable(() -> accept(beforeEachWrite(() -> {
                if (left.getAndDecrement() == 0) {
                    mayDelete.complete(await(TrashFate.EMPTIED.settle(store, list)));
                }
            })));

            assertThat(mayDelete).isCompletedWithValue(refusal instanceof TrashReview.DeletionUnderWay);
            outcomes.add(refusal == null);
        }
        assertThat(outcomes).hasSize(2);
    }

    private void assertOnlyItsEndIsGivenUp(ShardState log) {
        assertThat(planOf(store).losses())
                .containsExactly(new Repair.Loss(log.shard().name(), log.position(), log.position() + 1));
        accept(store);
        assertThat(planOf(store).losses()).isEmpty();
        assertThat(planOf(store).tables()).isEmpty();
    }

    @Test
    void aLostRecordOfAnAddedBucketIsNamed() {
        var base = new BaseTable("objects/tables/0123456789abcdef-1/1-000-0-v.metadata.json", null, null, false);
        log(home, new LogRecord.Published(HOME, "metadata", base, List.of(), null, List.of(), List.of()));

        assertThat(planOf(store).unreadable()).containsEntry(NAME, "buckets/1");
    }

    @Test
    void aMergeAwayFromItsHomeNeedsItsFilesUntilItIsPublished() {
        var merge = new Merge(1, 1, 1, List.of(new DataFile("file", 1, 1, new byte[0])));
        log(away, new LogRecord.Seal(AWAY));
        log(away, new LogRecord.Merged(AWAY, merge, 0));
        assertThat(planOf(store).unreadable()).containsEntry(NAME, "file");

        bucket.put("file", new byte[1]);
        assertThat(planOf(store).unreadable()).isEmpty();

        // Maintenance may now replace the file before the tablet has retired its merge.
        var base = new BaseTable("metadata", null, null, false);
        var spans = List.of(LogRecord.Span.of(merge));
        log(home, new LogRecord.Published(HOME, "metadata", base, spans, null, List.of(), List.of()));
        bucket.delete(List.of("file"));
        assertThat(planOf(store).unreadable()).isEmpty();
    }

    @Test
    void trashIsSetAsideIfASiblingFiledAnInheritedPackThatIsInUseAgain() {
        String pack = Keys.upload(Keys.uploadsOf(away.shard(), 1), 0) + "rows.pack";
        log(away, new LogRecord.Packed(pack, 0, 9, 9, List.of(), List.of(new LogRecord.PackEntry(AWAY, 1, 0, 9))));
        log(away, new LogRecord.Split());
        var children = new ArrayList<>(away.shard().children());
        ShardId holder = children.remove(children.getFirst().contains(HashSpace.positionOf(NAME, 1)) ? 0 : 1);
        String trash = trash(children.getFirst(), away.position(), pack);
        await(new HighWaterMarks(store).keep(holder.name(), away.position() + 5));

        accept(store);

        assertThat(bucket.objects()).doesNotContainKey(trash);
    }

    @Test
    void aChildWithoutASnapshotStartsFromWhatIsLeftOfAParentThatLostItsSplit() {
        log(away, new LogRecord.Split());
        ShardId other = away.shard().children().stream()
                .filter(child -> !child.contains(HashSpace.positionOf(NAME, 1)))
                .findAny()
                .orElseThrow();
        Snapshot first = away.snapshot().childState(other);
        bucket.put(first.key(), first.encode());
        bucket.delete(List.of(Keys.log(away.shard(), away.position())));

        accept(store);

        assertThat(rowsAway()).isEqualTo(1);
    }

    @Test
    void aSplitThatIsKnownStandsThoughNothingIsLeftOfIt() {
        await(new HighWaterMarks(store).keep(away.shard() + "a", away.position() + 2));

        accept(store);

        var shards = new ArrayList<ShardId>();
        new StoredCluster(store).forEachState(shardState -> shards.add(shardState.shard()));
        assertThat(shards).containsAll(away.shard().children());
        assertThat(rowsAway()).isEqualTo(1);
        assertThat(bucket.objects()).containsKey(Keys.log(away.shard(), away.position() + 1));
    }

    @Test
    void foldersThatACopyingToolLeftAreNoDamage() {
        List.of(Keys.logOf(away.shard()), Keys.snapshotsOf(away.shard()), Keys.NODES)
                .forEach(folder -> bucket.put(folder, new byte[0]));

        assertThat(planOf(store).losses()).isEmpty();
        assertThat(rowsAway()).isEqualTo(1);
    }

    @Test
    void readingTheStoreNamesAShortLogAndGivesTheOtherShardsTables() {
        await(new HighWaterMarks(store).keep(away.shard().name(), away.position() + 1));
        var faults = new ArrayList<String>();

        assertThat(new StoredCluster(store).tables(faults::add)).hasSize(1);
        assertThat(faults).singleElement().asString().contains(Keys.logOf(away.shard()), "had reached");
    }

    @Test
    void aDamagedHeartbeatIsPassedOver() {
        bucket.put(Keys.heartbeat("http://node"), new byte[40]);
        loseTheHomesEnd();

        accept(store);

        assertThat(new StoredCluster(store).tables()).hasSize(1);
    }

    @Test
    void aDamagedTrashListIsSetAsideAndTheShardsOpen() {
        String list = trash(home.shard(), home.position(), "old");
        damage(list);
        loseTheHomesEnd();

        accept(store);

        assertThat(rowsAway()).isEqualTo(1);
        assertThat(bucket.objects())
                .containsKey(Repair.GIVEN_UP + NOW + "/" + list)
                .doesNotContainKey(list);
    }

    @Test
    void aDamagedLogObjectIsGivenUpThoughItIsTheLast() {
        append();
        String last = Keys.log(away.shard(), away.position());
        damage(last);
        assertThat(planOf(store).losses())
                .containsExactly(new Repair.Loss(away.shard().name(), away.position() - 1, away.position()));

        accept(store);

        assertThat(rowsAway()).isEqualTo(1);
        assertThat(Envelope.isDamaged(bucket.objects().get(Repair.GIVEN_UP + NOW + "/" + last)))
                .isTrue();
        assertThat(LogObject.decode(last, bucket.objects().get(last)).records())
                .containsExactly(new LogRecord.Claim("accept-loss", "stand-in"));
    }

    @Test
    void aLogObjectThatIsWholeButMakesNoSenseHereIsNotGivenUp() {
        String next = Keys.log(away.shard(), away.position() + 1);
        bucket.put(next, Envelope.LOG.write(List.of("of a later release")));

        assertThatThrownBy(() -> accept(store)).hasMessageContaining(next);
    }

    @Test
    void aDamagedSnapshotCountsAsLostWithTheLogThatItReplaced() {
        String snapshot = saveAndTrim(away);
        damage(snapshot);

        Repair.Plan plan = planOf(store);
        accept(store);

        assertThat(plan.losses()).containsExactly(new Repair.Loss(away.shard().name(), 1, away.position()));
        assertThat(plan.tables()).containsExactly(NAME);
        assertThat(rowsAway()).isZero();
        assertThat(bucket.objects())
                .containsKey(Repair.GIVEN_UP + NOW + "/" + snapshot)
                .doesNotContainKey(snapshot);
    }

    @Test
    void aDamagedSnapshotOfASplitShardCostsItsChildrenNothing() {
        log(away, new LogRecord.Split());
        for (ShardId child : away.shard().children()) {
            Snapshot first = away.snapshot().childState(child);
            bucket.put(first.key(), first.encode());
        }
        saveAndTrim(away);
        String marker = Keys.snapshot(away.shard(), away.position() + 1);
        bucket.put(marker, new byte[40]);
        bucket.delete(List.of(away.snapshot().key()));

        assertThat(planOf(store).losses()).isEmpty();
        accept(store);

        assertThat(rowsAway()).isEqualTo(1);
    }

    @Test
    void nothingIsGivenUpForADamagedSnapshotWhoseLogIsStillThere() {
        String snapshot = away.snapshot().key();
        bucket.put(snapshot, new byte[40]);

        assertThatThrownBy(() -> accept(store)).hasMessageContainingAll(snapshot, "Delete it");

        bucket.delete(List.of(snapshot));
        assertThat(rowsAway()).isEqualTo(1);
    }

    private String saveAndTrim(ShardState shardState) {
        Snapshot state = shardState.snapshot();
        bucket.put(state.key(), state.encode());
        bucket.delete(LongStream.range(2, shardState.position())
                .mapToObj(position -> Keys.log(shardState.shard(), position))
                .toList());
        return state.key();
    }

    private void damage(String key) {
        byte[] bytes = bucket.objects().get(key).clone();
        bytes[bytes.length / 2] ^= 1;
        bucket.put(key, bytes);
    }

    private void loseTheHomesEnd() {
        log(home, new LogRecord.Seal(HOME));
        log(home, new LogRecord.Seal(HOME));
        bucket.delete(List.of(Keys.log(home.shard(), home.position() - 1)));
    }

    private static Repair.Plan planOf(ObjectStore objects) {
        return salvage(objects).plan();
    }

    private static void accept(ObjectStore objects) {
        var salvage = salvage(objects);
        salvage.accept(salvage.plan());
    }

    private ObjectStore beforeEachWrite(Runnable action) {
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (Set.of("create", "upload", "delete").contains(method.getName())) {
                        synchronized (this) {
                            action.run();
                        }
                    }
                    return method.invoke(store, arguments);
                });
    }

    private String trash(ShardId filer, long position, String doomed) {
        String key = TrashKey.key(filer, NOW, 1, 0, position);
        bucket.put(key, Envelope.TRASH.write(new TrashList(List.of(doomed))));
        return key;
    }

    private long rowsAway() {
        return stored(AWAY).generations().unmerged().stream()
                .mapToLong(Generation::rows)
                .sum();
    }

    private Tablet stored(TabletRef ref) {
        var found = new ArrayList<Tablet>();
        new StoredCluster(store).forEachState(shardState -> found.addAll(shardState.tablets()));
        return found.stream()
                .filter(tablet -> tablet.ref().equals(ref))
                .findAny()
                .orElseThrow();
    }

    private void append() {
        RowBatchBuilder batch = RowBatch.builder(TABLE.schema());
        batch.addRow((long) appended);
        var append =
                new LogRecord.Append(AWAY, STREAM, 1, appended, 0, 0, null, 1, BatchCodec.encode(batch.build()), null);
        appended += log(away, append) ? 1 : 0;
    }

    /** As an owner does: the record counts only if its position was free. */
    private boolean log(ShardState shardState, LogRecord record) {
        var object = new LogObject(shardState.shard().name(), shardState.position() + 1, 1, 0, List.of(record));
        boolean stored = await(store.create(Keys.log(shardState.shard(), object.position()), object.encode()))
                .isEmpty();
        if (stored) {
            shardState.apply(object);
        }
        return stored;
    }

    private static ShardId shardOf(TabletRef tablet) {
        return new ShardMap(2).shardAt(HashSpace.positionOf(NAME, tablet.index()));
    }

    private static Repair salvage(ObjectStore objects) {
        return new Repair(
                objects, IcebergLake.forOneReading(objects), _ -> CompletableFuture.completedFuture(List.of()), NOW);
    }
}
