package io.tidewater.core.shard.state;

import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.UploadEpoch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which uploads the log has committed. An owner numbers its uploads 0, 1, 2 and so on within its epoch, so an orphan is
 * known by its name alone (rule R12), and no table's metadata need be read to find one.
 */
public final class UploadLedger {
    /** Bounds what a shard that drops tables all day adds to its snapshots. */
    private static final int MOST_FOLDERS = 4096;

    private final SequencedMap<String, UploadEpoch> ended = new LinkedHashMap<>();
    private final TreeSet<Long> gaps = new TreeSet<>();
    private final List<LogRecord.Creating> creating = new ArrayList<>();
    private @Nullable String current;
    private long next;

    UploadLedger(List<UploadEpoch> saved) {
        for (UploadEpoch epoch : saved) {
            if (epoch.endedAtMillis() != null) {
                ended.put(epoch.uploads(), epoch);
            } else {
                current = epoch.uploads();
                next = epoch.next();
                gaps.addAll(epoch.gaps());
                creating.addAll(epoch.creating());
            }
        }
    }

    /** The epochs that may still hold orphans, oldest first. */
    public List<UploadEpoch> epochs() {
        var all = new ArrayList<>(ended.values());
        if (current != null) {
            all.add(new UploadEpoch(current, next, List.copyOf(gaps), null, false, false, List.copyOf(creating)));
        }
        return all;
    }

    /** Whether this upload of the current epoch has been committed or swept. */
    public boolean isSettled(long number) {
        return number < next && !gaps.contains(number);
    }

    void endEpoch(long atMillis, boolean hasTablets) {
        if (current != null) {
            ended.put(
                    current,
                    new UploadEpoch(
                            current, next, List.copyOf(gaps), atMillis, false, hasTablets, List.copyOf(creating)));
        }
        forgetCurrentEpoch();
    }

    void forgetCurrentEpoch() {
        current = null;
        next = 0;
        gaps.clear();
        creating.clear();
    }

    void beginEpoch(String uploads) {
        current = uploads;
    }

    void commit(long number) {
        for (; next <= number; next++) {
            gaps.add(next);
        }
        gaps.remove(number);
        creating.removeIf(announced -> announced.upload() == number);
    }

    void apply(LogRecord.Creating announced) {
        creating.add(announced);
    }

    /** A former owner's upload may land after the table's folders have been emptied. The epoch that ended last is kept longest. */
    void tabletRemoved(TableFolders folders) {
        UploadEpoch last = ended.isEmpty() ? null : ended.lastEntry().getValue();
        if (last != null && last.hadTablets() && last.creating().size() < MOST_FOLDERS) {
            var note = new LogRecord.Creating(folders.stem(), last.next());
            ended.put(
                    last.uploads(),
                    last.with(
                            last.swept(),
                            Stream.concat(last.creating().stream(), Stream.of(note))
                                    .toList()));
        }
    }

    void apply(LogRecord.Swept swept) {
        UploadEpoch epoch = ended.get(swept.uploads());
        if (swept.uploads().equals(current)) {
            swept.numbers().forEach(this::commit);
        } else if (swept.last()) {
            ended.remove(swept.uploads());
        } else if (epoch != null) {
            ended.put(epoch.uploads(), epoch.with(true, epoch.creating()));
        }
    }
}
