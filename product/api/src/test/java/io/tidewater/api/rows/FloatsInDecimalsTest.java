package io.tidewater.api.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.schema.Schema;
import java.math.BigDecimal;
import org.junit.jupiter.api.Test;

class FloatsInDecimalsTest {
    private static BigDecimal stored(Number number, String type) {
        RowBatch batch =
                RowBatch.builder(Schema.parse("v " + type)).addRow(number).build();
        return (BigDecimal) batch.row(0).get("v");
    }

    @Test
    void aWholeNumberKeepsEveryDigit() {
        assertThat(stored(0x1p60, "decimal(38,0)")).isEqualByComparingTo("1152921504606846976");
        assertThat(stored(Float.parseFloat("123456792"), "decimal(38,0)")).isEqualByComparingTo("123456792");
        assertThat(stored(2e23, "decimal(38,2)")).isEqualByComparingTo("199999999999999983222784");
    }

    @Test
    void aLongFractionIsExactWhereTheColumnHoldsIt() {
        assertThat(stored(1048576 + 0.125f, "decimal(12,3)")).isEqualByComparingTo("1048576.125");
        assertThat(stored(0.1 + 0.2, "decimal(38,18)")).isEqualByComparingTo("0.30000000000000004");
    }

    @Test
    void aShortFractionIsItsDigitsInAnyColumn() {
        assertThat(stored(19.99, "decimal(9,2)")).isEqualByComparingTo("19.99");
        assertThat(stored(19.99f, "decimal(38,30)")).isEqualByComparingTo("19.99");
        assertThat(stored(1234567890123.45, "decimal(38,18)")).isEqualByComparingTo("1234567890123.45");
        assertThatThrownBy(() -> stored(19.999, "decimal(9,2)")).isInstanceOf(BadRowException.class);
        assertThatThrownBy(() -> stored(Double.NaN, "decimal(9,2)")).isInstanceOf(BadRowException.class);
    }
}
