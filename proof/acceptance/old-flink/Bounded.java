import io.tidewater.flink.TidewaterSink;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.ExceptionUtils;

/** Takes a table, a count, a folder and a number of runs. Each writes that many ids without checkpoints, and takes three savepoints. */
public final class Bounded {
    private static final Semaphore MADE = new Semaphore(0);
    private static volatile boolean hurried;

    public static void main(String[] arguments) throws Exception {
        var settings = new Configuration();
        for (String key : new String[] {"rest.bind-address", "jobmanager.bind-host", "taskmanager.bind-host"}) {
            settings.setString(key, "127.0.0.1");
        }
        settings.setString("heartbeat.timeout", "1 h");
        var flink = StreamExecutionEnvironment.createLocalEnvironment(1, settings);
        flink.fromSequence(0, Long.parseLong(arguments[1]) - 1)
                .sinkTo(TidewaterSink.of(Map.of("table", arguments[0]), Bounded::row))
                .uid("ids");
        var graph = flink.getStreamGraph();
        for (int run = 0; run < Integer.parseInt(arguments[3]); run++) {
            hurried = false;
            finish(flink.executeAsync(graph), arguments[2]);
        }
    }

    private static void finish(JobClient job, String folder) throws Exception {
        for (int saved = 0; saved < 3; ) {
            MADE.drainPermits();
            MADE.acquire();
            try {
                job.triggerSavepoint(folder, SavepointFormatType.CANONICAL).get();
                saved++;
            } catch (Exception refusal) {
                if (ExceptionUtils.findThrowableWithMessage(refusal, "Not all required tasks are currently running").isEmpty()) {
                    throw refusal;
                }
            }
        }
        hurried = true;
        job.getJobExecutionResult().get();
    }

    private static Map<String, ?> row(long id) {
        MADE.release();
        LockSupport.parkNanos(hurried ? 0 : 100_000_000);
        return Map.of("id", id);
    }
}
