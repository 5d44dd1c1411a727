package io.tidewater.core.shard.state;

import io.tidewater.api.table.BaseTable;
import io.tidewater.core.format.record.SavedBase;
import io.tidewater.core.format.snapshot.SavedTablet.SavedHome;
import java.util.List;

/**
 * What only a table's first tablet holds.
 *
 * @param published for each tablet, the generation through which {@code base} holds its rows
 * @param installedSchemas how many of the table's schemas every tablet is known to have
 * @param dropped the table is gone, but its other tablets and its files are still to be removed
 */
public record Home(BaseTable base, List<Long> published, int installedSchemas, boolean dropped) {
    static Home restore(SavedHome saved) {
        return new Home(saved.base().restore(), saved.published(), saved.installedSchemas(), saved.dropped());
    }

    SavedHome save() {
        return new SavedHome(SavedBase.of(base), published, installedSchemas, dropped);
    }
}
