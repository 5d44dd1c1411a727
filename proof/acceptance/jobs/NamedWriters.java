import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Schema;
import io.tidewater.client.Tidewater;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.function.Consumer;

/** Obeys lines of {@code open WAY TABLE} and {@code send WAY TABLE ID A B}, and answers each with "ok" or an error's code. */
public final class NamedWriters {
    private static final Schema FIRST = Schema.parse("id long, a float, b double");

    public static void main(String[] arguments) {
        var writers = new HashMap<String, Consumer<Map<String, ?>>>();
        try (var client = Tidewater.connect();
                var lines = new Scanner(System.in)) {
            while (lines.hasNextLine()) {
                String[] words = lines.nextLine().split(" ");
                try {
                    if (words[0].equals("open")) {
                        writers.put(words[1] + words[2], open(client, words[1], words[2]));
                    } else {
                        writers.get(words[1] + words[2]).accept(Map.of("id", words[3], "a", words[4], "b", words[5]));
                    }
                    System.out.println("ok");
                } catch (TidewaterException refused) {
                    System.out.println(refused.code());
                }
            }
        }
    }

    private static Consumer<Map<String, ?>> open(Tidewater client, String way, String table) {
        if (way.equals("transaction")) {
            var out = client.transaction(table, "java");
            return row -> {
                out.append(List.of(row));
                out.commit(null);
            };
        }
        var stream = client.stream(table, "java-" + way);
        return row -> {
            if (way.equals("batch")) {
                stream.append(RowBatch.builder(FIRST).addRow(row).build());
            } else {
                stream.append(List.of(row));
            }
            stream.close();
        };
    }
}
