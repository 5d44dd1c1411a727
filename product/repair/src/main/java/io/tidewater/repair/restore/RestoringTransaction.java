package io.tidewater.repair.restore;

import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.transaction.TransactionState;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The transaction that commits the rows of a table which is restored alone. That table takes over another's offsets, which count
 * the same rows again, and removed ones too. So the cursor says how many they counted.
 */
public final class RestoringTransaction {
    private static final String PREFIX = "restore-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "[0-9a-fA-F-]{36}");
    private static final String AFTER_SOURCE = "; rows that writers had counted: ";
    private static final Pattern COUNT = Pattern.compile(AFTER_SOURCE + "(-?\\d{1,18})$");

    private RestoringTransaction() {}

    public static String nameFor(TableDefinition source) {
        return PREFIX + source.id();
    }

    /** Without a backup, the source is a cluster. */
    public static String cursorOf(@Nullable String backup, long rowsCounted) {
        return Objects.requireNonNullElse(backup, "a cluster") + AFTER_SOURCE + rowsCounted;
    }

    public static boolean isFrom(TransactionState run, String backup) {
        return run.cursor() != null
                && COUNT.matcher(run.cursor()).replaceFirst("").equals(backup);
    }

    /** What to take off the sum of a table's offsets and committed rows on account of this transaction, of any kind. */
    public static long rowsCountedAgain(TransactionState transaction) {
        if (!NAME.matcher(transaction.name()).matches()) {
            return 0;
        }
        Matcher count = COUNT.matcher(Objects.requireNonNullElse(transaction.cursor(), ""));
        return count.find() ? Long.parseLong(count.group(1)) : transaction.rows();
    }
}
