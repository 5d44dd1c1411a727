package io.tidewater.core.shard.state;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.transaction.TransactionState;
import io.tidewater.core.format.backup.Provenance;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.SavedTransaction;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The transaction that commits the rows of a table which is restored alone. That table takes over another's offsets, which count
 * the same rows again, and removed ones too. So the cursor says how many they counted.
 */
public final class RestoringTransaction {
    private static final String PREFIX = "restore-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "[0-9a-fA-F-]{36}");
    private static final String BACKUP = "the backup of ";
    private static final String MARKED = ", into a table that was shut";
    private static final String AFTER_SOURCE = "; rows that writers had counted: ";
    private static final Pattern COUNT = Pattern.compile(AFTER_SOURCE + "(-?\\d{1,18})$");

    private RestoringTransaction() {}

    public static String nameFor(TableDefinition source) {
        return PREFIX + source.id();
    }

    static boolean isNamed(String name) {
        return NAME.matcher(name).matches();
    }

    /**
     * Refuses to delete the one record of rows that the table's offsets count, and that had been removed before the restore. Or the
     * one sign that a tablet which loses its whole log had been given offsets.
     */
    public static void requireSpare(Tablet home, String name) {
        SavedTransaction transaction = home.transactions().named(name);
        if (transaction.stopped()) {
            return;
        }
        if (rowsCountedAgain(transaction.state()) > transaction.rows()) {
            throw mustStay(name, "`tidewater verify` would miss rows that were removed before the table was restored");
        }
        if (home.definition().tablets() > 1
                && transaction.commits() > 0
                && isNamed(name)
                && home.transactions().entries().stream()
                                .filter(each -> isNamed(each.name()))
                                .count()
                        == 1) {
            throw mustStay(name, "`tidewater accept-loss` would miss a loss of the offsets that the restore brought");
        }
    }

    private static TidewaterException mustStay(String name, String harm) {
        return new TidewaterException(
                ErrorCode.BAD_REQUEST, "transaction \"" + name + "\" must stay: without it, " + harm);
    }

    /** Only a table that is being restored may get a new transaction of such a name, since any other would then look half restored. */
    public static void requireNoImpostor(Tablet home, String name) {
        if (isNamed(name) && home.definition().rules().restoring() == null) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "\"" + PREFIX
                            + "\" and a UUID is the name of a table's restore. Give the transaction another name");
        }
    }

    public static String cursorOf(Provenance source, long rowsCounted) {
        return describe(source) + MARKED + AFTER_SOURCE + rowsCounted;
    }

    /** What the new table's rules hold until the restore has finished. */
    public static String markOf(TableDefinition table, Provenance source) {
        return table.id() + " of " + describe(source);
    }

    /** Whether this table is being restored from some backup of the table with that id. */
    public static boolean readsABackupOf(TableDefinition table, String tableId) {
        String mark = table.rules().restoring();
        return mark != null && mark.startsWith(tableId + " of " + BACKUP);
    }

    private static boolean isUnderWay(SavedTransaction run) {
        return run.commits() == 0 && !run.stopped() && isNamed(run.name());
    }

    /** If so, a tablet that no longer has the mark has outlasted the restore. */
    static boolean markedItsTable(SavedTransaction run) {
        return run.cursor() != null && run.cursor().contains(MARKED);
    }

    /** Whether a home with these transactions was restored alone. */
    public static boolean isAmong(List<SavedTransaction> transactions) {
        return transactions.stream().anyMatch(each -> isNamed(each.name()));
    }

    /** Never for a cluster, whose state has no name. */
    public static boolean isFrom(TransactionState run, Provenance source) {
        return source.asOfMillis() != null
                && run.cursor() != null
                && COUNT.matcher(run.cursor())
                        .replaceFirst("")
                        .replace(MARKED, "")
                        .equals(describe(source));
    }

    public static boolean isUnfinished(TableDefinition table, List<SavedTransaction> transactions) {
        return table.rules().restoring() != null || awaitsRows(table, transactions);
    }

    /** Of a restore below level 4, only the transaction is stored. One that is stopped has been given up. */
    static boolean awaitsRows(TableDefinition table, List<SavedTransaction> transactions) {
        String mark = table.rules().restoring();
        return mark == null
                ? transactions.stream().anyMatch(RestoringTransaction::isUnderWay)
                : transactions.stream()
                        .noneMatch(run -> run.commits() > 0 && (PREFIX + mark).startsWith(run.name() + " of "));
    }

    /** Leaves a stopped transaction without commits, by which a repair that was cut short knows the table again. */
    static void giveUp(TableDefinition table, Transactions transactions) {
        if (!isAmong(transactions.entries())) {
            transactions.adopt(new LogRecord.AdoptedTransaction(nameFor(table), 0, 0, null, true));
        }
        transactions.replaceAll(RestoringTransaction::givenUp);
    }

    /** Stops it, if it is a restore's that has not committed. */
    public static SavedTransaction givenUp(SavedTransaction run) {
        return run.commits() == 0 && isNamed(run.name()) ? run.asStopped() : run;
    }

    private static String describe(Provenance source) {
        Long asOf = source.asOfMillis();
        return asOf == null ? "a cluster" : BACKUP + Instant.ofEpochMilli(asOf);
    }

    /** What to take off the sum of a table's offsets and committed rows on account of this transaction, of any kind. */
    public static long rowsCountedAgain(TransactionState transaction) {
        if (!isNamed(transaction.name())) {
            return 0;
        }
        Matcher count = COUNT.matcher(Objects.requireNonNullElse(transaction.cursor(), ""));
        return count.find() ? Long.parseLong(count.group(1)) : transaction.rows();
    }
}
