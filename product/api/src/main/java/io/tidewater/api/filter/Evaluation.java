package io.tidewater.api.filter;

import io.tidewater.api.rows.Column;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.ValueOrder;
import java.util.Arrays;
import java.util.List;

/** Evaluates a filter a column at a time. With truth values in this order, AND is the least and OR the greatest. */
final class Evaluation {
    private static final byte FALSE = 0;
    private static final byte UNKNOWN = 1;
    private static final byte TRUE = 2;

    private Evaluation() {}

    static int[] matchingRows(Filter filter, RowBatch batch) {
        byte[] truth = evaluate(filter, batch);
        int[] rows = new int[truth.length];
        int count = 0;
        for (int row = 0; row < truth.length; row++) {
            rows[count] = row;
            count += truth[row] == TRUE ? 1 : 0;
        }
        return Arrays.copyOf(rows, count);
    }

    private static byte[] evaluate(Filter filter, RowBatch batch) {
        if (filter instanceof Filter.And and) {
            return combine(and.operands(), batch, true);
        }
        if (filter instanceof Filter.Or or) {
            return combine(or.operands(), batch, false);
        }
        if (filter instanceof Filter.Not not) {
            byte[] truth = evaluate(not.operand(), batch);
            for (int row = 0; row < truth.length; row++) {
                truth[row] = (byte) (TRUE - truth[row]);
            }
            return truth;
        }
        Filter.Test test = (Filter.Test) filter;
        return test(test, test.path().valuesIn(batch));
    }

    private static byte[] combine(List<Filter> operands, RowBatch batch, boolean all) {
        byte[] truth = evaluate(operands.get(0), batch);
        for (Filter operand : operands.subList(1, operands.size())) {
            byte[] next = evaluate(operand, batch);
            for (int row = 0; row < truth.length; row++) {
                truth[row] = (byte) (all ? Math.min(truth[row], next[row]) : Math.max(truth[row], next[row]));
            }
        }
        return truth;
    }

    private static byte[] test(Filter.Test test, Column column) {
        byte[] truth = new byte[column.size()];
        boolean[] nulls = column.nulls();
        if (test instanceof Filter.Compare compare) {
            ValueOrder order = ValueOrder.of(test.field().type(), column, compare.literal());
            for (int row = 0; row < truth.length; row++) {
                truth[row] = nulls != null && nulls[row]
                        ? UNKNOWN
                        : of(compare.operator().holds(order.compare(row, 0)));
            }
        } else if (test instanceof Filter.In in) {
            ValueOrder order = ValueOrder.of(test.field().type(), column, in.literals());
            int count = in.literals().size();
            for (int row = 0; row < truth.length; row++) {
                truth[row] = nulls != null && nulls[row] ? UNKNOWN : of(search(order, row, count));
            }
        } else {
            for (int row = 0; row < truth.length; row++) {
                truth[row] = of(nulls != null && nulls[row]);
            }
        }
        return truth;
    }

    private static boolean search(ValueOrder order, int row, int literals) {
        for (int low = 0, high = literals; low < high; ) {
            int middle = (low + high) >>> 1;
            int comparison = order.compare(row, middle);
            if (comparison == 0) {
                return true;
            } else if (comparison < 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return false;
    }

    private static byte of(boolean condition) {
        return condition ? TRUE : FALSE;
    }
}
