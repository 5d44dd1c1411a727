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
     */
    record Cursor(long number, String job) {
        static Cursor parse(@Nullable String text) {
            if (text == null) {
                return new Cursor(0, "");
            }
            int space = text.indexOf(' ');
            return new Cursor(Long.parseLong(text.substring(0, space)), text.substring(space + 1));
        }

        @Override
        public String toString() {
            return number + " " + job;
        }
    }
}
