package io.tidewater.bench.plan;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.bench.workload.Workload;
import io.tidewater.bench.workload.Workload.Group;
import io.tidewater.bench.workload.Workload.Jobs;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A workload with every random choice made. Each process works out the same plan from the file alone. */
public final class Plan {
    private final Workload workload;
    private final Dice dice;
    private final List<Table> tables = new ArrayList<>();
    private final List<Stream> streams = new ArrayList<>();
    private final List<Job> jobs = new ArrayList<>();
    private final List<Arrival> arrivals;
    private final List<Read> reads;

    public Plan(Workload workload) {
        this.workload = workload;
        this.dice = Dice.seeded(workload.seed());
        workload.groups().forEach(this::addGroup);
        this.arrivals = Arrival.all(this);
        this.reads = Read.background(this);
        if (inputs().stream().anyMatch(input -> keysOf(input) != null)) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "a burst with \"commit\" must pick from a group that has no \"key\"");
        }
    }

    private void addGroup(Group group) {
        Jobs spec = group.jobs();
        int writers = spec == null ? 0 : spec.writersPerTable();
        List<Job> groupJobs = spec == null ? List.of() : jobsOf(group, spec);
        var curve = new RateCurve(workload.rateChanges().stream()
                .filter(change -> change.group() == null || change.group().equals(group.name()))
                .toList());
        double weights = IntStream.range(0, group.tables())
                .mapToDouble(i -> weightOf(i, group))
                .sum();
        for (int i = 0; i < group.tables(); i++) {
            double rate = workload.rowsPerSecond() * group.share() * weightOf(i, group) / weights;
            var table = new Table(tables.size(), group, group.name() + "_" + i, rate, streams.size(), writers);
            tables.add(table);
            for (int k = 0; k < writers; k++) {
                addStream(table, groupJobs.get((i * writers + k) % groupJobs.size()), curve);
            }
        }
        groupJobs.stream().filter(job -> !job.streams().isEmpty()).forEach(jobs::add);
    }

    /** StrictMath, so that machines of different kinds agree on every row. */
    private static double weightOf(int table, Group group) {
        return StrictMath.pow(table + 1, -group.skew());
    }

    private List<Job> jobsOf(Group group, Jobs spec) {
        var made = new ArrayList<Job>();
        for (int number = 0; number < spec.count(); number++) {
            Dice job = dice.of("job").of(group.name()).of(number);
            long offset = spec.aligned() ? 0 : job.of("offset").below(spec.flushMicros());
            var flushes = new Flushes(offset, spec.flushMicros(), workload.durationMicros());
            made.add(new Job(flushes, spec.maxBatchRows(), new ArrayList<>(), Job.outages(spec.preempt(), job)));
        }
        return made;
    }

    private void addStream(Table table, Job job, RateCurve curve) {
        double headStart = dice.of("stream").of(streams.size()).unit();
        var stream = new Stream(streams.size(), table, job.flushes(), headStart, curve);
        if (stream.totalRows() >= 1L << 32) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "a stream into " + table.name() + " would carry " + stream.totalRows()
                            + " rows, and row_id has room for 2^32: give the table more writers");
        }
        streams.add(stream);
        job.streams().add(stream);
    }

    public Workload workload() {
        return workload;
    }

    public Dice dice() {
        return dice;
    }

    public List<Table> tables() {
        return tables;
    }

    /** Absent unless the table has a primary key. */
    public @Nullable Keys keysOf(Table table) {
        Workload.Key key = table.group().key();
        return key == null || table.number() % key.oneIn() != 0 ? null : new Keys(table, key, dice.of("key"));
    }

    /** The tables of one group, or of all. */
    public List<Table> tablesOf(@Nullable String group) {
        return tables.stream()
                .filter(table -> group == null || table.group().name().equals(group))
                .toList();
    }

    /** The tables that batch jobs read, and that therefore have an {@linkplain Table#output output}. */
    public List<Table> inputs() {
        return arrivals.stream()
                .filter(arrival -> arrival.commit() != null)
                .flatMap(arrival -> arrival.tables().stream().map(Table::number))
                .distinct()
                .map(tables::get)
                .toList();
    }

    public List<Stream> streams() {
        return streams;
    }

    public List<Stream> streamsOf(Table table) {
        return streams.subList(table.firstStream(), table.firstStream() + table.streams());
    }

    /** The jobs that have streams. */
    public List<Job> jobs() {
        return jobs;
    }

    public List<Arrival> arrivals() {
        return arrivals;
    }

    public List<Read> reads() {
        return reads;
    }

    public long totalRows() {
        return streams.stream().mapToLong(Stream::totalRows).sum();
    }
}
