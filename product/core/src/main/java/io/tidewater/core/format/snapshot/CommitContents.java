package io.tidewater.core.format.snapshot;

import io.tidewater.api.rows.BatchDigest;
import io.tidewater.api.transaction.Part;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.SavedDigest;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.format.snapshot.SavedTransaction.CommitDigest;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A commit as its caller sees it. Its <i>own</i> rows are those that only its holder may commit. A library stages them under an
 * id that the caller never learns, so they are known here by their values.
 *
 * @param named the hash of a {@link CommitDigest} of its filter and its other parts
 * @param rows how many own rows it has
 * @param cuts a hash of how they are cut into batches, on which {@code hash} depends
 * @param schemaId the newest of those batches' schemas
 */
public record CommitContents(long number, long named, long rows, long cuts, int schemaId, long hash) {
    public static CommitContents of(LogRecord.Append small) {
        SavedDigest digest = small.digest();
        return new CommitContents(
                small.sequence(),
                0,
                small.rows(),
                cut(0, small.rows(), 0),
                small.schemaId(),
                digest == null ? 0 : digest.all());
    }

    /** Gives nothing if one of the batches was staged without a digest. */
    public static @Nullable CommitContents of(
            long number, List<Part> parts, List<StagedBatch> batches, @Nullable Long replaces) {
        if (batches.stream().anyMatch(batch -> batch.digest() == null)) {
            return null;
        }
        List<StagedBatch> own =
                batches.stream().filter(batch -> batch.token() != 0).toList();
        int newest =
                own.stream().mapToInt(batch -> digestOf(batch).schemaId()).max().orElse(0);
        long rows = 0;
        long cuts = 0;
        long hash = 0;
        for (StagedBatch batch : own) {
            rows += batch.rows();
            cuts += cut(batch.index(), batch.rows(), newest - digestOf(batch).schemaId());
            hash = BatchDigest.sum(hash, digestOf(batch).hash());
        }
        Set<String> ids = own.stream().map(StagedBatch::part).collect(Collectors.toSet());
        List<Part> others =
                parts.stream().filter(part -> !ids.contains(part.id())).toList();
        return new CommitContents(number, CommitDigest.of(others, replaces).hash(), rows, cuts, newest, hash);
    }

    private static StagedBatch.StagedDigest digestOf(StagedBatch batch) {
        return Objects.requireNonNull(batch.digest());
    }

    private static long cut(int index, long rows, int schemasBehind) {
        return BatchDigest.chain(BatchDigest.chain(index, rows), schemasBehind);
    }
}
