package io.tidewater.flink;

import io.tidewater.client.Tidewater;
import io.tidewater.engine.Holder;
import io.tidewater.engine.Target;
import java.util.Collection;
import java.util.Comparator;
import java.util.function.Predicate;
import org.apache.flink.api.connector.sink2.Committer;

/**
 * Stores the commits of completed checkpoints. After a restart Flink gives it some again, and the table's cursor tells which.
 *
 * @param mayLeaveOut whether a commit may give way to another that has taken its number
 */
record TableCommitter(Tidewater client, Predicate<Commit.Cursor> mayLeaveOut) implements Committer<Commit> {
    @Override
    public void commit(Collection<CommitRequest<Commit>> requests) {
        requests.stream()
                .map(CommitRequest::getCommittable)
                .sorted(Comparator.comparingLong(commit -> commit.cursor().number()))
                .forEach(this::store);
    }

    private void store(Commit commit) {
        var holder = new Holder(client, commit.table(), commit.name());
        Commit.Cursor stored = Commit.Cursor.parse(holder.cursor());
        Commit.Cursor own = commit.cursor();
        if (stored.number() == own.number() - 1) {
            holder.commit(commit.outputs(), own.toString(), null);
        } else if (stored.number() < own.number()) {
            throw Target.refusal(commit.table() + " lacks the rows of earlier checkpoints, as after a restore. To go on"
                    + " without them, restart the job without this sink's state");
        } else if (!mayLeaveOut.test(own) && !includes(stored, own)) {
            throw Target.refusal(
                    commit.table() + " has other rows in the place of this checkpoint's, from another job or"
                            + " from after a failover, so rows could be stored twice or left out. Restore the latest checkpoint,"
                            + " or set the option " + TidewaterSink.ALLOW_REWIND + " to true");
        }
    }

    /** If the same job has stored a later commit, that one is restored too, or the gatherer refuses to start. */
    private static boolean includes(Commit.Cursor stored, Commit.Cursor own) {
        return stored.number() == own.number()
                ? stored.equals(own)
                : stored.job().equals(own.job());
    }

    @Override
    public void close() {
        client.close();
    }
}
