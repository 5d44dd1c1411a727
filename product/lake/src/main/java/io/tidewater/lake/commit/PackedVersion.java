package io.tidewater.lake.commit;

import com.github.luben.zstd.ZstdCompressCtx;
import io.tidewater.api.rows.Zstandard;
import io.tidewater.lake.commit.VersionCache.Contents;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.ManifestLists;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * A version as the {@link VersionCache} holds it. A table with some history lists a dozen snapshots and manifests that are much alike,
 * so its version is compressed, and then takes about as much memory as a new table's. Thread-safe.
 */
sealed interface PackedVersion {
    /** A version that is smaller than this, as a new table's is, would gain too little. */
    int LEAST_BYTES = 4 << 10;

    /** Few versions are larger than this, and each use would wait too long for them to be unpacked. */
    int MOST_BYTES = 64 << 10;

    static PackedVersion of(Contents contents) {
        var plain = new Plain(contents);
        return plain.isWorthCompressing() ? new Compressed(contents) : plain;
    }

    int heapBytes();

    Contents contents();

    byte[] json();

    /** A version that will be compressed in a moment. It counts as about what it will take then. */
    record Fresh(Contents contents) implements PackedVersion {
        @Override
        public int heapBytes() {
            return LEAST_BYTES / 2;
        }

        @Override
        public byte[] json() {
            return contents.json();
        }
    }

    record Plain(Contents contents) implements PackedVersion {
        boolean isWorthCompressing() {
            int bytes = heapBytes();
            return bytes >= LEAST_BYTES && bytes <= MOST_BYTES;
        }

        @Override
        public int heapBytes() {
            int bytes = 400 + contents.json().length;
            for (Manifest manifest : contents.listed()) {
                bytes += 200
                        + manifest.path().length()
                        + 200 * manifest.partitions().size();
            }
            return bytes;
        }

        @Override
        public byte[] json() {
            return contents.json();
        }
    }

    /** One zstd frame, of the metadata file and then the rows of its manifest list. */
    final class Compressed implements PackedVersion {
        private static final ConcurrentLinkedDeque<ZstdCompressCtx> IDLE = new ConcurrentLinkedDeque<>();

        private final String key;
        private final int jsonBytes;
        private final int wholeBytes;
        private final byte[] frame;

        /** Replies that are under way together share one array, and count it once against their memory. */
        private volatile @Nullable WeakReference<byte[]> lent;

        private Compressed(Contents contents) {
            byte[] rows = ManifestLists.toRows(contents.listed());
            key = contents.metadataKey();
            jsonBytes = contents.json().length;
            wholeBytes = jsonBytes + rows.length;
            byte[] whole = Arrays.copyOf(contents.json(), wholeBytes);
            System.arraycopy(rows, 0, whole, jsonBytes, rows.length);
            ZstdCompressCtx context =
                    Objects.requireNonNullElseGet(IDLE.poll(), () -> new ZstdCompressCtx().setLevel(1));
            frame = context.compress(whole);
            IDLE.push(context);
        }

        @Override
        public int heapBytes() {
            return 400 + frame.length;
        }

        @Override
        public Contents contents() {
            byte[] whole = whole();
            return Contents.of(key, Arrays.copyOf(whole, jsonBytes), ManifestLists.fromRows(whole, jsonBytes));
        }

        @Override
        public byte[] json() {
            WeakReference<byte[]> last = lent;
            byte[] json = last == null ? null : last.get();
            if (json == null) {
                json = Arrays.copyOf(whole(), jsonBytes);
                lent = new WeakReference<>(json);
            }
            return json;
        }

        private byte[] whole() {
            var whole = new byte[wholeBytes];
            Zstandard.decompress(frame, 0, frame.length, whole, 0);
            return whole;
        }
    }
}
