package io.tidewater.core.shard.state;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.Rules;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The revision at which each rule of a table or a namespace last changed. A change that was based on an earlier one may be a late
 * copy, which would undo the next. This is not stored, so after a snapshot any rule may have changed at the snapshot's revision.
 */
public final class RuleChanges {
    private final int[] changedAt;
    private Rules current;

    RuleChanges(Rules current) {
        this.current = current;
        this.changedAt = new int[current.each().size()];
        Arrays.fill(changedAt, current.revision());
    }

    void follow(Rules next) {
        if (next.revision() > current.revision() + 1) {
            Arrays.fill(changedAt, next.revision());
        }
        changedBy(next).forEach(rule -> changedAt[rule] = next.revision());
        current = next;
    }

    /**
     * Fails unless the rules that {@code wanted} changes have stood since that revision. The code is not {@code schema_conflict},
     * which clients of 0.3.0 answer by making the change again.
     */
    public void requireUnchangedSince(int revision, Rules wanted, String owner) {
        if (changedBy(wanted).anyMatch(rule -> revision < changedAt[rule] || revision > current.revision())) {
            throw new TidewaterException(
                    ErrorCode.COMMIT_FORGOTTEN,
                    "the rules of " + owner + " have changed since they were read, so this change is not in force."
                            + " It may have been made and then undone. Look at them, and decide again");
        }
    }

    private IntStream changedBy(Rules next) {
        List<?> before = current.each();
        List<?> after = next.each();
        return IntStream.range(0, changedAt.length).filter(rule -> !Objects.equals(before.get(rule), after.get(rule)));
    }
}
