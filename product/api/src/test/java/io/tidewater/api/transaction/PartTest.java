package io.tidewater.api.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class PartTest {
    private static final String ID = "ea023db3-8a95-4798-9803-461fc9a1176f";

    @Test
    void aMistypedPartDoesNotPassForAnEmptyOne() {
        assertThatThrownBy(() -> Part.parse(ID + ".0")).hasMessageContaining("is not a part");
        assertThat(Part.parse(new Part(ID, 0).toString()).batches()).isZero();
    }

    @Test
    void aPartMayComeFromALineOfAFile() {
        assertThat(Part.parse(new Part(ID, 10) + "\r\n")).isEqualTo(new Part(ID, 10));
    }
}
