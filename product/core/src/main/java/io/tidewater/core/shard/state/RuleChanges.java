package io.tidewater.core.shard.state;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.Rules;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The revision at which each rule of a table or a namespace was last set. A change that was based on an earlier revision may be a late
 * copy, which would undo the next. Setting a rule to the value that it has counts too, since that is how an admin takes back a change
 * that may still be on its way.
 *
 * <p>This is not stored. After a snapshot, or a revision that changed no value and that this node did not ask for, any rule may have been set.
 */
public final class RuleChanges {
    /** For each rule, a revision after which it has certainly not been set. */
    private final int[] setAtMost;

    /** For each rule, a revision at which it certainly was set, or 0. */
    private final int[] setAtLeast;

    /** The rules for which this node has asked for a new revision, since the current one. */
    private final BitSet confirming = new BitSet();

    private Rules current;

    RuleChanges(Rules current) {
        this.current = current;
        this.setAtMost = new int[current.each().size()];
        this.setAtLeast = new int[setAtMost.length];
        Arrays.fill(setAtMost, current.revision());
    }

    void follow(Rules next) {
        int step = next.revision() - current.revision();
        boolean confirms = step == 1 && next.withRevision(current.revision()).equals(current);
        if (step > 1 || (confirms && confirming.isEmpty())) {
            Arrays.fill(setAtMost, next.revision());
        }
        (confirms ? confirming.stream() : changedBy(next)).forEach(rule -> {
            setAtMost[rule] = next.revision();
            setAtLeast[rule] = next.revision();
        });
        if (step != 0) {
            confirming.clear();
        }
        current = next;
    }

    /**
     * For a change that finds its rule at the value that it sets. Returns whether the caller must raise the revision, so that no change
     * from before can follow. It need not if the rule has been set since {@code revision}, as it has for a repeat.
     */
    @SuppressWarnings("EnumOrdinal") // A rule's constant has its place in Rules.each.
    public boolean beginConfirming(Enum<?> rule, int revision) {
        boolean needed = setAtLeast[rule.ordinal()] <= revision && revision <= current.revision();
        if (needed) {
            confirming.set(rule.ordinal());
        }
        return needed;
    }

    /** Fails unless the rules that {@code wanted} changes have stood since that revision. */
    public void requireUnchangedSince(int revision, Rules wanted, String owner) {
        if (changedBy(wanted).anyMatch(rule -> revision < setAtMost[rule] || revision > current.revision())) {
            throw new TidewaterException(
                    ErrorCode.COMMIT_FORGOTTEN,
                    "the rules of " + owner + " have changed since they were read, so this change is not in force."
                            + " It may have been made and then undone. Look at them, and decide again");
        }
    }

    private IntStream changedBy(Rules next) {
        List<?> before = current.each();
        List<?> after = next.each();
        return IntStream.range(0, setAtMost.length).filter(rule -> !Objects.equals(before.get(rule), after.get(rule)));
    }
}
