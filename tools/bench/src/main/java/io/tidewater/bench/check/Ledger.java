package io.tidewater.bench.check;

import io.tidewater.bench.history.AckLog;
import io.tidewater.bench.history.History;
import io.tidewater.bench.history.Recording;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.plan.Stream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** When each row was acknowledged, from all load processes together. */
public final class Ledger {
    private final AckLog[] logs;
    private final int[] machines;
    private final long skewMicros;

    /** A time on one machine's clock. */
    public record Moment(int machine, long micros) {
        public static final Moment END = new Moment(0, Long.MAX_VALUE);
    }

    /**
     * Gathers every stream's log.
     *
     * @param clockSkew the most by which two machines' clocks may differ
     */
    public Ledger(Plan plan, List<Recording> recordings, Duration clockSkew) {
        logs = new AckLog[plan.streams().size()];
        machines = new int[logs.length];
        skewMicros = TimeUnit.MICROSECONDS.convert(clockSkew);
        Arrays.setAll(logs, stream -> new AckLog(stream, new byte[0]));
        for (Recording recording : recordings) {
            for (History history : recording.histories()) {
                for (AckLog log : history.acks()) {
                    logs[log.stream()] = log;
                    machines[log.stream()] = recording.part();
                }
            }
        }
    }

    public AckLog logOf(Stream stream) {
        return logs[stream.number()];
    }

    /**
     * How many of the stream's rows were certainly acknowledged before the moment. An acknowledgement is stamped after
     * it arrives and a beginning before it is sent, so any doubt favours the system.
     */
    public long acknowledgedBefore(Stream stream, Moment moment) {
        long doubt = machines[stream.number()] == moment.machine() ? 0 : skewMicros;
        return logOf(stream).rowsBefore(moment.micros() - doubt);
    }
}
