package io.tidewater.flink;

import io.tidewater.engine.TaskOutput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one of Flink's checkpoints, as that checkpoint holds them until they are stored.
 *
 * @param name the transaction's, which a job hands on to those that are restored from it
 */
record Commit(String table, String name, Cursor cursor, List<TaskOutput> outputs) {
    /**
     * @param number counts the name's commits from 1
     * @param job the submission that made the commit. Two that are restored from one savepoint use the same numbers
     * @param checkpoint the one that made the commit, or 0 at the end of the input. A job that fails over uses a savepoint's
     *     numbers again, but never its checkpoint's id
     */
    record Cursor(long number, String job, long checkpoint) {
        static Cursor parse(@Nullable String text) {
            if (text == null) {
                return new Cursor(0, "", 0);
            }
            String[] words = text.split(" ", 3);
            return new Cursor(Long.parseLong(words[0]), words[1], Long.parseLong(words[2]));
        }

        @Override
        public String toString() {
            return number + " " + job + " " + checkpoint;
        }
    }
}
