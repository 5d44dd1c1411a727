import io.tidewater.client.Tidewater;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A job that may be killed at any moment: run it again, and every row lands once. Its argument is the table. */
public class Ingest {
    private static final int PAGES = 100;

    public static void main(String[] arguments) {
        String table = arguments[0];
        String authority = System.getenv("TIDEWATER_CA_FILE");
        var settings = Tidewater.builder(System.getenv("TIDEWATER_URL"))
                .token(System.getenv("TIDEWATER_TOKEN"))
                .caFile(authority == null ? null : Path.of(authority));
        try (var tidewater = settings.build()) {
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
