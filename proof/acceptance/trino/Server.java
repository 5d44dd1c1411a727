import com.fasterxml.jackson.databind.ObjectMapper;
import io.trino.Session;
import io.trino.plugin.iceberg.IcebergPlugin;
import io.trino.testing.MaterializedRow;
import io.trino.testing.StandaloneQueryRunner;
import io.trino.testing.TestingSession;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.Scanner;

/**
 * A Trino server in one process, on a free loopback port. Each argument is the properties file of an Iceberg catalog. It runs
 * each line of its input as a statement, and prints a line of JSON with the rows or the error.
 */
public class Server {
    public static void main(String[] catalogs) throws Exception {
        // Trino's logging takes over System.out.
        PrintStream answers = System.out;
        Session session = TestingSession.testSessionBuilder().build();
        var trino = new StandaloneQueryRunner(session);
        trino.installPlugin(new IcebergPlugin());
        for (String file : catalogs) {
            mount(trino, Path.of(file));
        }
        var json = new ObjectMapper();
        var statements = new Scanner(System.in);
        while (statements.hasNextLine()) {
            answers.println(json.writeValueAsString(run(trino, statements.nextLine())));
        }
        Runtime.getRuntime().halt(0);
    }

    private static void mount(StandaloneQueryRunner trino, Path file) throws Exception {
        var lines = new Properties();
        lines.load(Files.newBufferedReader(file));
        var settings = new HashMap<String, String>();
        lines.stringPropertyNames().forEach(name -> settings.put(name, lines.getProperty(name)));
        String connector = settings.remove("connector.name");
        trino.createCatalog(file.getFileName().toString().replace(".properties", ""), connector, settings);
    }

    private static Map<String, Object> run(StandaloneQueryRunner trino, String statement) {
        try {
            var rows = trino.execute(statement).getMaterializedRows();
            return Map.of("rows", rows.stream().map(MaterializedRow::getFields).toList());
        } catch (RuntimeException failure) {
            failure.printStackTrace();
            return Map.of("error", failure.toString());
        }
    }
}
