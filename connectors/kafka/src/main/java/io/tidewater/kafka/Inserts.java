package io.tidewater.kafka;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The keys that a source's transaction has inserted so far. A deferrable key lets one row take a key before another has left it, and
 * that one's delete would then remove the first from the copy.
 *
 * @param lsn the highest log position among the inserts, or 0 if the source gives none
 * @param keys their hashes. Once there are more than {@link #MOST}, any key may be among them
 */
record Inserts(long transaction, long lsn, List<Integer> keys) {
    static final Inserts NONE = new Inserts(0, 0, List.of());

    /** They are stored with each cursor. */
    static final int MOST = 200;

    Inserts with(long inTransaction, long atLsn, int key) {
        if (inTransaction != transaction || atLsn == 0) {
            return new Inserts(inTransaction, atLsn, List.of(key));
        }
        List<Integer> all = keys.size() > MOST
                ? keys
                : Stream.concat(keys.stream(), Stream.of(key)).toList();
        return new Inserts(transaction, Math.max(lsn, atLsn), all);
    }

    /** An event from before the last insert is one that Debezium sends again, and has been judged already. */
    boolean mayHaveBefore(long inTransaction, long atLsn, int key) {
        return inTransaction == transaction && atLsn > lsn && (keys.size() > MOST || keys.contains(key));
    }

    static Inserts parse(String text) {
        String[] words = text.split(":", -1);
        List<Integer> keys = Arrays.stream(words).skip(2).map(Integer::valueOf).toList();
        return new Inserts(Long.parseLong(words[0]), Long.parseLong(words[1]), keys);
    }

    @Override
    public String toString() {
        return transaction + ":" + lsn + keys.stream().map(key -> ":" + key).collect(joining());
    }
}
