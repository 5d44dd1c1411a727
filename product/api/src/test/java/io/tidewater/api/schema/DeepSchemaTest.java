package io.tidewater.api.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node checks schemas on the thread that answers its peers, so the work must follow the schema's own size. */
class DeepSchemaTest {
    @Test
    void checkingDoesNotSpellOutThePathOfEveryField() {
        String leaves =
                IntStream.range(0, 9_900).mapToObj(i -> "f" + i + " int").collect(Collectors.joining(", "));
        Schema deep = Schema.parse(("n".repeat(255) + " struct<").repeat(30) + leaves + ">".repeat(30));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long before = threads.getCurrentThreadAllocatedBytes();
        deep.validate();

        // The paths alone are 76 MB.
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(20 << 20);
    }

    @Test
    void aDottedNameClashesWithANestedFieldInEitherOrder() {
        assertThatThrownBy(() -> Schema.parse("a struct<b int>, `A.B` int").validate())
                .hasMessageContaining("appears twice");
        assertThatThrownBy(() -> Schema.parse("`a.b` int, A struct<B int>").validate())
                .hasMessageContaining("appears twice");
        assertThat(Schema.parse("`a.b` int, a int, `a.` int, s struct<_file int>")
                        .validate()
                        .fields())
                .hasSize(4);
    }
}
