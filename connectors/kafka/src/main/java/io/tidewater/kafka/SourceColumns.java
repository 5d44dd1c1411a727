package io.tidewater.kafka;

import java.math.BigInteger;

/**
 * Which of the copy's columns the source has had, as sets with a bit for each field id.
 *
 * @param now those of its last event
 */
record SourceColumns(BigInteger ever, BigInteger now) {
    static final SourceColumns NONE = new SourceColumns(BigInteger.ZERO, BigInteger.ZERO);

    SourceColumns with(BigInteger ids) {
        return new SourceColumns(ever.or(ids), ids);
    }

    boolean hasDropped(int id) {
        return ever.testBit(id) && !now.testBit(id);
    }

    static SourceColumns parse(String text) {
        String[] words = text.split(":", -1);
        return new SourceColumns(new BigInteger(words[0], 16), new BigInteger(words[1], 16));
    }

    @Override
    public String toString() {
        return ever.toString(16) + ":" + now.toString(16);
    }
}
