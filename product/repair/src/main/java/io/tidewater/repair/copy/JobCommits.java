package io.tidewater.repair.copy;

import io.tidewater.api.job.JobName;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.record.SavedJob;
import io.tidewater.core.format.snapshot.SavedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A job's commit passes through several tables, and a copy reads each at another moment. This finds the tables that were read too early
 * to fit the others, so that a restored job and its outputs are at one commit. One thread at a time may use it.
 */
final class JobCommits {
    /**
     * The table must have come as far as this commit of the job's transaction.
     *
     * @param reservedFor if not 0, it is enough that the commit's rows are reserved for this holder
     */
    record Need(TableName table, JobName job, long commits, long reservedFor) {
        boolean isMetBy(List<SavedTransaction> transactions) {
            return transactions.stream()
                    .filter(entry -> entry.name().equals(job.transactionName()))
                    .anyMatch(
                            entry -> entry.commits() >= commits || (reservedFor != 0 && entry.token() == reservedFor));
        }
    }

    private final Map<TableName, List<SavedTransaction>> transactions = new TreeMap<>();

    void add(TableName table, List<SavedTransaction> all) {
        List<SavedTransaction> ofJobs = all.stream()
                .filter(entry -> JobName.ofTransaction(entry.name()).isPresent())
                .toList();
        if (!ofJobs.isEmpty()) {
            transactions.put(table, ofJobs);
        }
    }

    void forget(Set<TableName> tables) {
        transactions.keySet().removeAll(tables);
    }

    /** Some can never be met, since a table was dropped. The job then refuses that output, as it does in the source. */
    List<Need> unmet() {
        return transactions.keySet().stream()
                .flatMap(table -> needsOf(table).stream())
                .filter(need -> !need.isMetBy(transactions.getOrDefault(need.table, List.of())))
                .distinct()
                .toList();
    }

    /** For each table, those that must be read again if it is. */
    Map<TableName, Set<TableName>> dependencies() {
        var all = new TreeMap<TableName, Set<TableName>>();
        transactions
                .keySet()
                .forEach(table -> all.put(
                        table,
                        needsOf(table).stream().map(Need::table).collect(Collectors.toCollection(TreeSet::new))));
        return all;
    }

    /** An output needs the decision of its last commit. A job needs its commits in its outputs, where the last may be only reserved. */
    private List<Need> needsOf(TableName table) {
        var needs = new ArrayList<Need>();
        for (SavedTransaction entry : transactions.getOrDefault(table, List.of())) {
            JobName job = JobName.ofTransaction(entry.name()).orElseThrow();
            TableName records = JobName.recordsOf(job.namespace());
            if (table.equals(records)) {
                var saved = SavedJob.parse(entry.cursor());
                for (SavedJob.Output output : saved.outputs()) {
                    boolean isLast = output.lastCommit() == saved.commit();
                    needs.add(new Need(output.table(), job, output.commits(), isLast ? output.token() : 0));
                }
            } else {
                SavedJob.commitIn(entry.cursor()).ifPresent(commit -> needs.add(new Need(records, job, commit, 0)));
            }
        }
        return needs;
    }
}
