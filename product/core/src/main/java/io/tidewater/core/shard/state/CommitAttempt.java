package io.tidewater.core.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.transaction.Part;
import io.tidewater.api.wire.Call;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.SavedDigest;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.format.record.StagedCommit;
import io.tidewater.core.format.snapshot.CommitContents;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.core.format.snapshot.SavedTransaction.CommitDigest;
import io.tidewater.core.format.snapshot.SavedTransaction.PastCommitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What identifies a commit, of either kind.
 *
 * @param contents absent if the rows of one of its parts are not known
 * @param endsInNulls its last row is all nulls, which only the digests of level 4 count
 */
public record CommitAttempt(
        String name,
        long token,
        long number,
        @Nullable String cursor,
        CommitDigest digest,
        @Nullable CommitContents contents,
        boolean endsInNulls) {

    static CommitAttempt of(LogRecord.Append small) {
        SavedDigest rows = small.digest();
        return new CommitAttempt(
                small.stream(),
                small.token(),
                small.sequence(),
                small.cursor(),
                rows == null ? CommitDigest.EMPTY : new CommitDigest(small.schemaId(), rows.all()),
                CommitContents.of(small),
                rows != null && rows.endsInNulls());
    }

    /** A commit without batches may be from before level 4, so nothing more of it may be kept. */
    static CommitAttempt of(StagedCommit staged) {
        var parts = new ArrayList<Part>();
        staged.batches().stream()
                .collect(Collectors.groupingBy(StagedBatch::part))
                .forEach((id, batches) -> parts.add(new Part(id, batches.size())));
        return new CommitAttempt(
                staged.name(),
                staged.token(),
                staged.number(),
                staged.cursor(),
                CommitDigest.of(parts, staged.replaces()),
                parts.isEmpty() ? null : CommitContents.of(staged.number(), parts, staged.batches(), staged.replaces()),
                false);
    }

    public static CommitAttempt of(Call.CommitParts call, StagedParts staged) {
        var batches = new ArrayList<StagedBatch>();
        boolean known = true;
        for (Part part : call.parts()) {
            Optional<List<StagedBatch>> whole = staged.whole(part, call.token());
            whole.ifPresent(batches::addAll);
            known &= whole.isPresent() || staged.wasCommitted(part);
        }
        Long replaces = StagedCommit.hashOf(call.replace());
        List<Part> parts = call.parts().stream().map(Part::unstamped).toList();
        return new CommitAttempt(
                call.name(),
                call.token(),
                call.number(),
                call.cursor(),
                CommitDigest.of(parts, replaces),
                known ? CommitContents.of(call.number(), parts, batches, replaces) : null,
                false);
    }

    long cursorHash() {
        return cursor == null
                ? 0
                : UUID.nameUUIDFromBytes(cursor.getBytes(UTF_8)).getMostSignificantBits();
    }

    /** Compares it with the stored commit that has its token and number. */
    DuplicateVerdict likenessTo(PastCommitter past, SavedTransaction entry, FormerSchemas schemas) {
        CommitDigest first = past.digest();
        if (cursor != null && cursorHash() != past.cursorHash()) {
            return DuplicateVerdict.OTHER;
        }
        DuplicateVerdict verdict = digest.equals(first)
                ? DuplicateVerdict.SAME
                : digest.namesParts() || first.namesParts()
                        ? compareContents(first, entry, schemas)
                        : schemas.compare(digest.schemaId(), digest.hash(), first.schemaId(), first.hash());
        return verdict == DuplicateVerdict.OTHER && endsInNulls ? DuplicateVerdict.UNKNOWN : verdict;
    }

    /** The same rows get other parts' ids on each run of a job, and rows that once needed no part may need one now. */
    private DuplicateVerdict compareContents(CommitDigest first, SavedTransaction entry, FormerSchemas schemas) {
        if (first.equals(CommitDigest.EMPTY)) {
            return DuplicateVerdict.OTHER;
        }
        CommitContents stored = entry.contentsOf(number);
        if (contents == null) {
            return stored != null && stored.rows() == 0 ? DuplicateVerdict.OTHER : DuplicateVerdict.UNKNOWN;
        }
        if (stored == null) {
            boolean other = contents.rows() == 0
                    || contents.rows() > entry.rows()
                    || (first.namesParts() ? first.hash() == contents.named() : contents.named() != 0);
            return other ? DuplicateVerdict.OTHER : DuplicateVerdict.UNKNOWN;
        }
        if (contents.named() != stored.named() || contents.rows() != stored.rows()) {
            return DuplicateVerdict.OTHER;
        }
        return contents.cuts() == stored.cuts()
                ? schemas.compare(contents.schemaId(), contents.hash(), stored.schemaId(), stored.hash())
                : DuplicateVerdict.UNKNOWN;
    }
}
