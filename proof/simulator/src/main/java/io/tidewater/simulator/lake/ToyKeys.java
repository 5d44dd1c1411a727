package io.tidewater.simulator.lake;

import io.tidewater.api.table.PrimaryKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a version of a {@link ToyLake} table with a primary key knows. Its files keep every row, so that the checks can account for each.
 * Keys are resolved in whatever order the node hands the rows over, which is what a simulated run puts to the test.
 *
 * @param steps each row's id as it was added, and the complement of each as it was removed
 * @param standing the ids of the rows that stand, markers included
 */
public record ToyKeys(long[] steps, long[] standing) {

    static final ToyKeys NONE = new ToyKeys(new long[0], new long[0]);

    /** After these rows have been removed, and then these added. */
    ToyKeys after(PrimaryKey key, long[] removed, long[] added) {
        var stand = new ArrayList<>(Arrays.stream(standing).boxed().toList());
        Arrays.stream(removed).boxed().forEach(stand::remove);
        for (long id : added) {
            Optional<Long> rival = stand.stream()
                    .filter(other -> Rows.keyOf(other) == Rows.keyOf(id))
                    .findAny();
            boolean loses = rival.isPresent()
                    && (key.keepFirst()
                            || (key.versionFieldId() != null && Rows.versionOf(rival.get()) > Rows.versionOf(id)));
            if (!loses) {
                rival.ifPresent(stand::remove);
                stand.add(id);
            }
        }
        return new ToyKeys(
                Stream.of(Arrays.stream(steps), Arrays.stream(removed).map(id -> ~id), Arrays.stream(added))
                        .flatMapToLong(ids -> ids)
                        .toArray(),
                stand.stream().mapToLong(id -> id).toArray());
    }

    /** The ids of all rows that were ever added, in that order. */
    public long[] order() {
        return Arrays.stream(steps).filter(step -> step >= 0).toArray();
    }

    /** Those of these rows that the version does not hide. It cannot hide a row that it has never been given. */
    public long[] shownAmong(PrimaryKey key, long[] ids) {
        Set<Long> hidden = Arrays.stream(order()).boxed().collect(Collectors.toSet());
        Arrays.stream(standing).filter(id -> !Rows.deletes(key, id)).forEach(hidden::remove);
        return Arrays.stream(ids).filter(id -> !hidden.contains(id)).toArray();
    }
}
