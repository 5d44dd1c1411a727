package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.SavedDigest;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.pack.CheckedRange;
import io.tidewater.core.pack.PackBuilder;
import io.tidewater.core.pack.UnmergedRows;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.lake.iceberg.PartitionSpecs;
import io.tidewater.lake.merge.PartitionedBlocks;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * The checksum stops damage in the store, as {@code EnvelopeTest} shows. Here payloads are damaged before it is taken,
 * so that the parsers behind it are reached. Each reads its input or names the object, and never allocates much.
 */
class StoredFuzzTest {
    /** Run longer with {@code -Dfuzz.rounds=1000000}. */
    private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 10_000);

    private static final long MEMORY_CAP = 8 << 20;

    /** Where counts and lengths begin in CBOR and in varints, followed by large values. */
    private static final byte[] TELLING = {0, 0x5A, 0x5B, 0x7A, 0x7F, (byte) 0x9A, (byte) 0x9F, (byte) 0xF6, -1};

    private static final ShardId SHARD = ShardId.root(0, 1);
    private static final Schema SCHEMA = Schema.parse("id long, url string, tags list<string>");
    private static final TableDefinition TABLE =
            new TableDefinition(TableName.parse("web.clicks"), "id-1", 1, List.of(SCHEMA), List.of());
    private static final TabletRef TABLET = new TabletRef(TABLE.name(), TABLE.id(), 0);
    private static final byte[] ROWS = BatchCodec.encode(RowBatch.builder(SCHEMA)
            .addRow(1L, "/", List.of("a", "b"))
            .addRow(2L, null, null)
            .build());

    private final LogObject logged = new LogObject(
            SHARD.name(),
            2,
            1,
            0,
            List.of(
                    new LogRecord.Create(TABLE, new BaseTable("v0", null, null, false), 0),
                    new LogRecord.Open(TABLET, "s", "writer", 0),
                    new LogRecord.Append(TABLET, "s", 1, 0, 1, 0, "cursor", 2, ROWS, null)));
    private final ShardState manifest = new ShardState(Snapshot.empty(SHARD));

    StoredFuzzTest() {
        manifest.apply(new LogObject(SHARD.name(), 1, 1, 0, List.of(new LogRecord.Claim("a", "run"))));
        manifest.apply(logged);
    }

    @Test
    void logObjects() {
        fuzz(Envelope.LOG, Keys.log(SHARD, 2), logged.encode(), bytes -> LogObject.decode(Keys.log(SHARD, 2), bytes));
    }

    @Test
    void flatLogObjects() {
        String key = Keys.log(SHARD, 2);
        var batch = new LogRecord.Append(TABLET, "s", 1, 0, 1, 0, "cursor", 2, ROWS, new SavedDigest(1, 2, 3));
        byte[] stored = logged.with(List.of(batch, new LogRecord.Seal(TABLET), batch))
                .encodeFlat(Levels.NEWEST)
                .bytes();
        fuzz(
                Envelope.FLAT_LOG,
                key,
                stored,
                bytes -> List.copyOf(LogObject.decode(key, bytes).records()));
    }

    @Test
    void snapshots() {
        String key = manifest.snapshot().key();
        fuzz(Envelope.SNAPSHOT, key, manifest.snapshot().encode(), bytes -> Snapshot.decode(key, bytes));
    }

    @Test
    void packs() {
        Generation open = manifest.find(TABLET).generations().unmerged().getFirst();
        var codec = new PartitionedBlocks(new PartitionSpecs());
        var pack = PackBuilder.build(List.of(new PackBuilder.Source(TABLET, TABLE, 1, open.logged())), codec);
        String key = Keys.upload(Keys.uploadsOf(SHARD, 1), 1) + "rows.pack";
        var packed = new LogRecord.Packed(key, 1, pack.bytes().length, 2, List.of(), pack.entries());
        manifest.apply(new LogObject(SHARD.name(), 3, 1, 0, List.of(packed)));
        Generation generation = manifest.find(TABLET).generations().unmerged().getFirst();

        fuzz(
                Envelope.PACK_BLOCK,
                key,
                pack.bytes(),
                bytes -> UnmergedRows.batches(TABLE, generation, List.of(new CheckedRange(key, bytes)), codec)
                        .forEachRemaining(RowBatch::rows));
    }

    private static void fuzz(Envelope envelope, String key, byte[] sound, Consumer<byte[]> parser) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        parser.accept(sound);
        ByteBuffer opened = envelope.open(key, ByteBuffer.wrap(sound));
        byte[] payload = new byte[opened.remaining()];
        opened.get(payload);
        int named = 0;
        for (int seed = 0; seed < ROUNDS; seed++) {
            byte[] stored = envelope.wrap(overwrite(payload, new Random(seed * 0x9E3779B97F4A7C15L)));
            long cap = threads.getCurrentThreadAllocatedBytes() + MEMORY_CAP;
            try {
                parser.accept(stored);
            } catch (RuntimeException e) {
                assertThat(TidewaterException.from(e).code())
                        .as("seed %d: %s", seed, e)
                        .isEqualTo(ErrorCode.CORRUPT);
                assertThat(e).as("seed %d", seed).hasMessageContaining(key);
                named++;
            }
            assertThat(threads.getCurrentThreadAllocatedBytes())
                    .as("seed %d", seed)
                    .isLessThan(cap);
        }
        assertThat(named).isStrictlyBetween(0, ROUNDS);
    }

    private static byte[] overwrite(byte[] payload, Random random) {
        byte[] bytes =
                Arrays.copyOf(payload, random.nextInt(10) == 0 ? 1 + random.nextInt(payload.length) : payload.length);
        int from = random.nextInt(bytes.length);
        int to = Math.min(bytes.length, from + 1 + random.nextInt(5));
        for (int at = from; at < to; at++) {
            bytes[at] = random.nextBoolean() ? TELLING[random.nextInt(TELLING.length)] : (byte) random.nextInt();
        }
        return bytes;
    }
}
