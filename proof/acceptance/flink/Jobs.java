import io.tidewater.flink.TidewaterSink;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.connector.file.src.FileSource;
import org.apache.flink.connector.file.src.reader.TextLineInputFormat;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.source.legacy.SourceFunction;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.util.ExceptionUtils;

/** Submits a job for each line of JSON, and answers with its id or with the refusal. The test pastes the manual's recipe into it. */
public final class Jobs {
    public record Click(long id, String url) {}

    /** An endless source of Flink's older kind. */
    public static final class Ticks implements SourceFunction<String> {
        private volatile boolean cancelled;

        @Override
        public void run(SourceContext<String> out) throws InterruptedException {
            for (long id = 0; !cancelled; id++) {
                out.collect(id + " /");
                Thread.sleep(100);
            }
        }

        @Override
        public void cancel() {
            cancelled = true;
        }
    }

    public static void main(String[] arguments) throws Exception {
        var json = new ObjectMapper();
        var lines = new BufferedReader(new InputStreamReader(System.in, "UTF-8"));
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            JsonNode job = json.readTree(line);
            Configuration settings = GlobalConfiguration.loadConfiguration(arguments[0]);
            job.get("settings").fields().forEachRemaining(each -> settings.setString(each.getKey(), each.getValue().asText()));
            Map<String, String> answer;
            try {
                answer = Map.of("id", job.has("sql") ? sql(settings, job.get("sql").asText()) : clicks(settings, job));
            } catch (Exception refusal) {
                answer = Map.of("refusal", ExceptionUtils.stringifyException(refusal));
            }
            System.out.println(json.writeValueAsString(answer));
        }
    }

    private static String sql(Configuration settings, String script) {
        var tables = StreamTableEnvironment.create(
                new StreamExecutionEnvironment(settings),
                EnvironmentSettings.newInstance().withConfiguration(settings).build());
        TableResult last = null;
        for (String statement : script.strip().split(";")) {
            last = tables.executeSql(statement);
        }
        return last.getJobClient().orElseThrow().getJobID().toString();
    }

    /** Reads lines of an id and a URL from the files that appear in a folder. It leaves a mark for each with the URL /last. */
    private static String clicks(Configuration settings, JsonNode job) throws Exception {
        var flink = new StreamExecutionEnvironment(settings);
        String marks = job.get("marks").asText();
        var files = FileSource.forRecordStreamFormat(
                        new TextLineInputFormat(), new org.apache.flink.core.fs.Path(job.get("folder").asText()))
                .monitorContinuously(Duration.ofMillis(100))
                .build();
        var lines = job.has("legacy") ? flink.addSource(new Ticks())
                : job.has("count") ? counted(flink, job.get("count").asLong(), marks)
                : flink.fromSource(files, WatermarkStrategy.noWatermarks(), "files");
        DataStream<Click> clicks = lines.uid("files")
                .map(line -> {
                    String[] words = line.split(" ");
                    if (words[1].equals("/last")) {
                        Files.writeString(Path.of(marks, words[0]), "");
                    }
                    return new Click(Long.parseLong(words[0]), words[1]);
                });
        if (job.has("options")) {
            var given = new HashMap<String, String>();
            job.get("options").fields().forEachRemaining(each -> given.put(each.getKey(), each.getValue().asText()));
            long lastId = job.path("last_id").asLong(-1);
            long count = job.path("count").asLong();
            // Each call for the last click gives an id that is this much higher.
            long step = job.path("last_id_step").asLong();
            var next = new AtomicLong(lastId);
            clicks.sinkTo(TidewaterSink.of(
                            given, click -> Map.of("id", lastId >= 0 && click.id() == count - 1 ? next.getAndAdd(step) : click.id())))
                    .uid("clicks");
        } else {
            // RECIPE
        }
        return flink.executeAsync().getJobID().toString();
    }

    /** A bounded input that leaves a mark once its first line has passed, and is slow until there is a mark "hurry". */
    private static SingleOutputStreamOperator<String> counted(StreamExecutionEnvironment flink, long count, String marks) {
        return flink.fromSequence(0, count - 1).map(id -> {
            Thread.sleep(Files.exists(Path.of(marks, "hurry")) ? 0 : 100);
            return id + (id == 1 ? " /last" : " /");
        });
    }
}
