package io.tidewater.bench.workload;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.bench.workload.Workload.Abandon;
import io.tidewater.bench.workload.Workload.BackgroundRead;
import io.tidewater.bench.workload.Workload.BaseRead;
import io.tidewater.bench.workload.Workload.Burst;
import io.tidewater.bench.workload.Workload.Group;
import io.tidewater.bench.workload.Workload.Jobs;
import io.tidewater.bench.workload.Workload.Pick;
import io.tidewater.bench.workload.Workload.Preempt;
import io.tidewater.bench.workload.Workload.RateChange;
import io.tidewater.bench.workload.Workload.Scope;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks a workload's JSON against the format. */
final class WorkloadParser {
    /** The plan holds every table, stream, client and firing in memory. */
    private static final int MAX_ITEMS = 10_000_000;

    static final String SCHEDULE = "at_s every_s times ";

    private final long durationMicros;
    private final int nodes;
    private final List<Group> groups = new ArrayList<>();
    private final Set<Workload.Commit> commits = new HashSet<>();

    private WorkloadParser(Entry root) {
        durationMicros = root.get("duration_s").periodAsMicros();
        nodes = root.get("nodes").count(1000);
    }

    static Workload parse(Entry root) {
        if (root.get("format").whole(0, Integer.MAX_VALUE) != 1) {
            throw root.get("format").refusal("must be 1, the only format that this version reads");
        }
        root.allowing("format name seed duration_s warmup_s drain_s nodes workers blob rows_per_s groups"
                + " rate_changes checkpoints reads faults");
        return new WorkloadParser(root).workload(root);
    }

    private Workload workload(Entry root) {
        long warmupMicros = root.get("warmup_s").secondsAsMicros();
        if (warmupMicros >= durationMicros) {
            throw root.get("warmup_s").refusal("must be less than duration_s");
        }
        readGroups(root.get("groups"));
        return new Workload(
                root.get("name").text(),
                root.get("seed").whole(Long.MIN_VALUE, Long.MAX_VALUE),
                durationMicros,
                warmupMicros,
                root.find("drain_s").map(Entry::secondsAsMicros).orElse(120_000_000L),
                nodes,
                root.get("workers").count(100_000),
                FaultParser.profile(root.get("blob")),
                root.get("rows_per_s").number(0, 1e9),
                List.copyOf(groups),
                root.eachOf("rate_changes", this::rateChange),
                root.eachOf("checkpoints", this::burst),
                root.eachOf("reads", this::backgroundRead),
                root.eachOf("faults", new FaultParser(nodes, this::schedule, this::existingGroup)::parse));
    }

    private void readGroups(Entry list) {
        list.each(entry -> groups.add(group(entry)));
        double shares = groups.stream().mapToDouble(Group::share).sum();
        if (Math.abs(shares - 1) > 1e-6) {
            throw list.refusal("must have shares that add up to 1, not " + (float) shares);
        }
        long streams = groups.stream()
                .mapToLong(group -> (long) group.tables()
                        * (group.jobs() == null ? 1 : group.jobs().writersPerTable()))
                .sum();
        requireFew(list, streams, "tables or streams");
    }

    private static void requireFew(Entry entry, long count, String things) {
        if (count > MAX_ITEMS) {
            throw entry.refusal("makes " + count + " " + things + "; the limit is " + MAX_ITEMS);
        }
    }

    private Group group(Entry entry) {
        entry.allowing("name tables tablets share skew columns partition_by jobs past key");
        String name = entry.get("name").text();
        int tables = entry.get("tables").count(MAX_ITEMS);
        try {
            var _ = new TableName("bench", name + "_" + (tables - 1));
        } catch (TidewaterException e) {
            throw entry.get("name").refusal("cannot start a table's name: use up to 120 letters, digits, _ or -");
        }
        if (groups.stream().anyMatch(other -> other.name().equals(name))) {
            throw entry.get("name").refusal("repeats the name \"" + name + "\"");
        }
        double share = entry.get("share").share();
        if (share == 0 && entry.find("jobs").isPresent()) {
            throw entry.refusal("has jobs, but its share is 0");
        }
        var group = new Group(
                name,
                tables,
                entry.find("tablets").map(tablets -> tablets.count(100_000)).orElse(1),
                share,
                entry.find("skew").map(Entry::skew).orElse(0.0),
                ColumnParser.tableColumns(entry.get("columns")),
                entry.eachOf("partition_by", Entry::text),
                share == 0 ? null : jobs(entry.get("jobs")),
                entry.find("past").map(WorkloadParser::past).orElse(null),
                entry.find("key").map(WorkloadParser::key).orElse(null));
        if (group.key() != null
                && group.jobs() != null
                && group.key().count() < group.jobs().writersPerTable()) {
            throw entry.get("key").refusal("needs a key for each writer of a table");
        }
        return group;
    }

    private static Workload.Key key(Entry entry) {
        entry.allowing("one_in count deletes");
        return new Workload.Key(
                entry.find("one_in").map(each -> each.count(MAX_ITEMS)).orElse(1),
                entry.get("count").count(MAX_ITEMS),
                entry.find("deletes").map(Entry::share).orElse(0.0));
    }

    private static Workload.Past past(Entry entry) {
        entry.allowing("days rows commits");
        int days = entry.get("days").count(1000);
        return new Workload.Past(
                days,
                entry.find("rows").map(rows -> (int) rows.whole(days, 100_000)).orElse(days),
                entry.get("commits").count(100_000));
    }

    private Jobs jobs(Entry entry) {
        entry.allowing("count flush_ms writers_per_table aligned max_batch_rows preempt");
        int count = entry.get("count").count(MAX_ITEMS);
        long flushMicros = Math.round(entry.get("flush_ms").number(1, 1e9) * 1e3);
        requireFew(entry, durationMicros / flushMicros, "flushes for each job");
        return new Jobs(
                count,
                flushMicros,
                entry.find("writers_per_table")
                        .map(writers -> writers.count(count))
                        .orElse(1),
                entry.find("aligned").map(Entry::flag).orElse(false),
                entry.find("max_batch_rows").map(rows -> rows.count(MAX_ITEMS)).orElse(10_000),
                entry.eachOf("preempt", this::preempt));
    }

    private Preempt preempt(Entry entry) {
        entry.allowing(SCHEDULE + "share down_s spread_s replay_s");
        return new Preempt(
                schedule(entry),
                entry.get("share").share(),
                entry.get("down_s").range(Entry::secondsAsMicros),
                microsOrZero(entry, "spread_s"),
                microsOrZero(entry, "replay_s"));
    }

    private static long microsOrZero(Entry entry, String key) {
        return entry.find(key).map(Entry::secondsAsMicros).orElse(0L);
    }

    private Schedule schedule(Entry entry) {
        long at = entry.get("at_s").secondsAsMicros();
        long every = entry.find("every_s").map(Entry::periodAsMicros).orElse(0L);
        long times = entry.find("times").map(limit -> limit.whole(0, MAX_ITEMS)).orElse(Long.MAX_VALUE);
        long fitting = at >= durationMicros ? 0 : every == 0 ? 1 : Math.ceilDiv(durationMicros - at, every);
        long firings = Math.min(times, fitting);
        requireFew(entry, firings, "firings");
        return new Schedule(at, every, (int) firings);
    }

    private RateChange rateChange(Entry entry) {
        entry.allowing(SCHEDULE + "for_s factor group");
        return new RateChange(
                schedule(entry),
                entry.get("for_s").secondsAsMicros(),
                entry.get("factor").number(0, 1e6),
                groupName(entry));
    }

    private @Nullable String groupName(Entry entry) {
        return entry.find("group").map(name -> existingGroup(name, name.text())).orElse(null);
    }

    private String existingGroup(Entry place, String name) {
        List<String> names = groups.stream().map(Group::name).toList();
        if (!names.contains(name)) {
            throw place.refusal("names the group \"" + name + "\", which does not exist; the groups are "
                    + String.join(", ", names));
        }
        return name;
    }

    private List<Group> candidates(Entry entry, Pick pick) {
        String name = groupName(entry);
        List<Group> candidates = groups.stream()
                .filter(group -> name == null || group.name().equals(name))
                .toList();
        if (pick == Pick.TRAFFIC && candidates.stream().allMatch(group -> group.share() == 0)) {
            throw entry.refusal("picks by traffic from a group that has none");
        }
        return candidates;
    }

    private Burst burst(Entry entry) {
        entry.allowing(SCHEDULE + "count spread_s pick group tables_each abandon read commit");
        Pick pick = entry.get("pick").oneOf(Pick.values());
        int tables = candidates(entry, pick).stream().mapToInt(Group::tables).sum();
        Schedule schedule = schedule(entry);
        int count = entry.get("count").count(MAX_ITEMS);
        requireFew(entry, (long) count * schedule.firings(), "clients");
        return new Burst(
                schedule,
                count,
                microsOrZero(entry, "spread_s"),
                pick,
                groupName(entry),
                entry.find("tables_each")
                        .map(each -> each.range(end -> end.count(tables)))
                        .orElse(new Range(1, 1)),
                entry.find("abandon").map(WorkloadParser::abandon).orElse(null),
                entry.find("read").map(WorkloadParser::baseRead).orElse(null),
                entry.find("commit").map(this::commit).orElse(null));
    }

    /** Two entries may commit to one output, which could not be checked if they kept different rows. */
    private Workload.Commit commit(Entry entry) {
        var commit = new Workload.Commit(entry.allowing("one_in").get("one_in").count(MAX_ITEMS));
        commits.add(commit);
        if (commits.size() > 1) {
            throw entry.get("one_in").refusal("must be the same in every entry");
        }
        return commit;
    }

    private static Abandon abandon(Entry entry) {
        entry.allowing("share after_ms retry_share retry_after_ms");
        return new Abandon(
                entry.get("share").share(),
                entry.get("after_ms").range(Entry::millisAsMicros),
                entry.get("retry_share").share(),
                entry.get("retry_after_ms").range(Entry::millisAsMicros));
    }

    private static BaseRead baseRead(Entry entry) {
        entry.allowing("share last_s columns");
        return new BaseRead(entry.get("share").share(), scope(entry));
    }

    private BackgroundRead backgroundRead(Entry entry) {
        entry.allowing("per_s pick group last_s columns");
        Pick pick = entry.get("pick").oneOf(Pick.UNIFORM, Pick.TRAFFIC);
        var _ = candidates(entry, pick);
        double perSecond = entry.get("per_s").number(1e-6, 1e6);
        requireFew(entry, (long) (perSecond * durationMicros / 1e6), "reads");
        return new BackgroundRead(perSecond, pick, groupName(entry), scope(entry));
    }

    private static Scope scope(Entry entry) {
        Optional<String> columns = entry.find("columns").map(choice -> choice.oneOf(List.of("ids", "all")));
        return new Scope(
                entry.find("last_s").map(Entry::secondsAsMicros).orElse(null), columns.equals(Optional.of("all")));
    }
}
