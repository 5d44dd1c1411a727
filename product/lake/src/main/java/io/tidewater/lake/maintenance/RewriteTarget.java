package io.tidewater.lake.maintenance;

import io.tidewater.api.rows.Iterators;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.lake.merge.DataFileEncoder.Output;
import io.tidewater.lake.merge.PartitionSorter;
import io.tidewater.lake.merge.RowSorter;
import io.tidewater.parquet.RowGroupReader;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Where a {@link FileRewriter} puts the rows that it has read: straight into a file, or through a sorter. Used once. */
sealed interface RewriteTarget {

    /** Takes a row group without decoding it, if it can. */
    default boolean tryCopy(RowGroupReader group, byte[] file) {
        return false;
    }

    void take(Iterator<RowBatch> rows);

    /** Whether it must be drained before it takes more. */
    default boolean isFull() {
        return false;
    }

    /** Each step of the iterator writes some of the rows that it holds, and gives their size in memory. */
    default Iterator<Long> drain() {
        return Collections.emptyIterator();
    }

    /** Finishes its files, once it is drained. */
    void end();

    /** None of its rows count. */
    void abandon();

    /** The rows keep their order. */
    record Straight(Output output) implements RewriteTarget {
        @Override
        public boolean tryCopy(RowGroupReader group, byte[] file) {
            return output.tryCopy(group, file);
        }

        @Override
        public void take(Iterator<RowBatch> rows) {
            output.write(rows);
        }

        @Override
        public void end() {
            output.end();
        }

        @Override
        public void abandon() {
            output.abandon();
        }
    }

    /** The rows take the table's order. */
    record Sorted(RowSorter sorter, Output output) implements RewriteTarget {
        @Override
        public void take(Iterator<RowBatch> rows) {
            sorter.add(rows);
        }

        @Override
        public boolean isFull() {
            return sorter.isFull();
        }

        @Override
        public Iterator<Long> drain() {
            return Iterators.map(sorter.drain(), sorted -> {
                output.write(sorted);
                return sorted.rows().sizeBytes();
            });
        }

        @Override
        public void end() {
            output.end();
        }

        @Override
        public void abandon() {
            output.abandon();
        }
    }

    /** Each partition's rows get files of their own. */
    final class Partitioned implements RewriteTarget {
        private final PartitionSorter sorter;
        private final Function<ByteBuffer, Output> begin;
        private @Nullable Output first;
        private @Nullable Output open;
        private @Nullable ByteBuffer openLabel;

        /** @param begin gives the output for the partition with this label */
        Partitioned(PartitionSorter sorter, Function<ByteBuffer, Output> begin) {
            this.sorter = sorter;
            this.begin = begin;
        }

        @Override
        public void take(Iterator<RowBatch> rows) {
            sorter.add(rows);
        }

        @Override
        public boolean isFull() {
            return sorter.isFull();
        }

        @Override
        public Iterator<Long> drain() {
            return Iterators.map(sorter.drain(), part -> {
                outputFor(part.label()).write(part.rows());
                return part.rows().rows().sizeBytes();
            });
        }

        private Output outputFor(ByteBuffer label) {
            if (open == null || !label.equals(openLabel)) {
                end();
                open = begin.apply(label);
                openLabel = label;
                first = first == null ? open : first;
            }
            return open;
        }

        @Override
        public void end() {
            if (open != null) {
                open.end();
            }
        }

        /** An output that is abandoned takes all later ones with it. */
        @Override
        public void abandon() {
            if (first != null) {
                first.abandon();
            }
        }
    }
}
