package io.tidewater.bench.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidewater.api.rows.LittleEndian;
import io.tidewater.bench.plan.Dice;
import io.tidewater.bench.workload.Range;

/** Ways to fill a stretch of an array from a hash. */
final class Text {
    private static final byte[] ALPHABET = "abcdefghijklmnopqrstuvwxyz0123456789".getBytes(US_ASCII);
    /** Each letter uses up a little over five bits of a hash. */
    private static final int LETTERS_A_HASH = 10;

    interface Filler {
        void fill(long hash, byte[] into, int from, int to);
    }

    private Text() {}

    static void bytes(long hash, byte[] into, int from, int to) {
        for (int at = from; at < to; at++) {
            into[at] = (byte) (Dice.derive(hash, (at - from) >>> 3) >>> ((at - from) << 3));
        }
    }

    static void letters(long hash, byte[] into, int from, int to) {
        for (int at = from, draw = 0; at < to; draw++) {
            long bits = Dice.derive(hash, draw);
            for (int end = Math.min(to, at + LETTERS_A_HASH); at < end; at++) {
                into[at] = ALPHABET[(int) Dice.below(bits, ALPHABET.length)];
                bits *= ALPHABET.length;
            }
        }
    }

    /** Words from one column's vocabulary, joined by spaces. */
    static final class Words implements Filler {
        private static final int VOCABULARY = 5000;
        private static final Range LENGTH = new Range(2, 10);
        private static final Zipf FREQUENCY = new Zipf(VOCABULARY, 1);

        /** A word, its space and padding, so that two long stores copy any word. The last byte holds the length. */
        private static final int SLOT = 16;

        private final byte[] slots = new byte[VOCABULARY * SLOT];

        Words(Dice column) {
            for (int rank = 0; rank < VOCABULARY; rank++) {
                Dice word = column.of("word").of(rank);
                int length = (int) word.within(LENGTH);
                letters(word.hash(), slots, rank * SLOT, rank * SLOT + length);
                slots[rank * SLOT + length] = ' ';
                slots[rank * SLOT + SLOT - 1] = (byte) (length + 1);
            }
        }

        @Override
        public void fill(long hash, byte[] into, int from, int to) {
            for (int at = from, word = 0; at < to; word++) {
                int slot = (int) FREQUENCY.rank(Dice.derive(hash, word)) * SLOT;
                int length = slots[slot + SLOT - 1];
                if (at + SLOT <= to) {
                    LittleEndian.putLong(into, at, LittleEndian.getLong(slots, slot));
                    LittleEndian.putLong(into, at + Long.BYTES, LittleEndian.getLong(slots, slot + Long.BYTES));
                } else {
                    System.arraycopy(slots, slot, into, at, Math.min(length, to - at));
                }
                at += length;
            }
        }
    }
}
