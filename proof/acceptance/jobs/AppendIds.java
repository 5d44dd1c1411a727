import io.tidewater.client.Tidewater;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.List;
import java.util.Map;

/** Appends each line of its input as a batch of its own. Its arguments are a URL and a table. */
public class AppendIds {
    public static void main(String[] arguments) {
        try (var tidewater = Tidewater.connect(arguments[0]);
                var stream = tidewater.stream(arguments[1], "job")) {
            new BufferedReader(new InputStreamReader(System.in))
                    .lines()
                    .forEach(id -> stream.append(List.of(Map.of("id", Long.parseLong(id))), id));
        }
    }
}
