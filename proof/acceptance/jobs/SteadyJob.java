import io.tidewater.api.scan.ScanRequest;
import io.tidewater.client.Tidewater;
import java.io.IOException;
import java.util.Map;
import java.util.stream.LongStream;

/** Appends the ids 0, 1, 2... to a table, and checkpoints and counts now and then, until it gets input. Prints how many. */
public class SteadyJob {
    private static final int BATCH = 100;

    public static void main(String[] arguments) throws IOException, InterruptedException {
        String table = arguments[0];
        long sent = 0;
        try (var tidewater = Tidewater.connect(System.getenv("TIDEWATER_URL"));
                var stream = tidewater.stream(table, "job")) {
            while (System.in.available() == 0) {
                var rows = LongStream.range(sent, sent + BATCH).mapToObj(id -> Map.of("id", id));
                sent += BATCH;
                stream.append(rows.toList(), String.valueOf(sent));
                if (sent % (50 * BATCH) == 0) {
                    stream.flush();
                    tidewater.checkpoint(table);
                    if (tidewater.count(table, ScanRequest.all()) != sent) {
                        throw new AssertionError("the table does not hold " + sent + " rows");
                    }
                }
                Thread.sleep(20);
            }
        }
        System.out.println(sent);
    }
}
