import io.tidewater.client.Tidewater;
import java.util.List;
import java.util.Map;

/** A job that may be killed at any moment: run it again, and every row lands once. Its argument is the table. */
public class Ingest {
    private static final int PAGES = 100;

    public static void main(String[] arguments) {
        String table = arguments[0];
        try (var tidewater = Tidewater.connect()) {
            try (var stream = tidewater.stream(table, "clicks-1")) {
                int first = stream.cursor() == null ? 0 : Integer.parseInt(stream.cursor());
                for (int page = first; page < PAGES; page++) {
                    stream.append(List.of(Map.of("id", page, "url", "/page/" + page)), String.valueOf(page + 1));
                }
            }
            System.out.println("Its rows are in " + tidewater.checkpoint(table).metadataLocation());
        }
    }
}
