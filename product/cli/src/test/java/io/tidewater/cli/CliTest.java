package io.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.command.Exit;
import io.tidewater.cli.terminal.Terminal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** What commands do before they need a cluster. The tests in acceptance/ run them against one. */
class CliTest {
    private record Outcome(Exit exit, String out, String err) {}

    static Stream<String> commands() {
        return withSubcommands(Commands.parserFor())
                .map(command -> command.getCommandSpec().qualifiedName());
    }

    @ParameterizedTest
    @MethodSource("commands")
    void everyLevelHasHelpWithExamples(String command) {
        String[] words = (command + " --help").substring("tidewater ".length()).split(" ");

        Outcome help = run(Map.of(), words);

        assertThat(help.exit()).isEqualTo(Exit.DONE);
        assertThat(help.out()).containsPattern("\nExamples:\n  .*tidewater ").contains("Usage: " + command);
        assertThat(help.err()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("commands")
    void everyCommandIsInTheManual(String command) throws IOException {
        assertThat(Files.readString(Path.of("../../docs/cli.md"))).contains(command);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            chekpoint a.b                  | Did you mean "checkpoint"?
            table descibe a.b              | Did you mean "describe"?
            scan a.b --colums x            | Did you mean "--columns"?
            scan clicks                    | write namespace.name
            scan a.b --limit -1            | cannot be negative
            checkpoint a.b --timeout 30    | such as 250ms, 30s
            checkpoint                     | name the tables
            checkpoint a.b --resume ticket | not both
            table create a.b               | either --columns or --like
            table                          | Commands:
            table locations                | TIDEWATER_STORE
            node                           | a node needs --store
            dev --nodes 0                  | from 1 to 99 nodes
            dev --set cache-sise=1GiB      | Did you mean "cache-size"?
            dev --blob-profile fast        | s3-bad
            """)
    void badUsageSaysWhatToDo(String line, String advice) {
        Outcome outcome = run(Map.of(), line.split(" "));

        assertThat(outcome.exit()).isEqualTo(Exit.BAD_USAGE);
        assertThat(outcome.err()).contains(advice);
        assertThat(outcome.out()).isEmpty();
    }

    @Test
    void aFlagBeatsAVariableWhichBeatsTheFile(@TempDir Path dir) throws IOException {
        Path config = Files.writeString(dir.resolve("node.conf"), "scans = 1\ncache-size = 1GiB\ndrain-timeout = 9s\n");
        var variables = Map.of("TIDEWATER_SCANS", "2", "TIDEWATER_CACHE_SIZE", "2GiB");

        Outcome settings = run(variables, "settings", "--config", config.toString(), "--scans", "3");

        assertThat(settings.out())
                .containsPattern("scans +3 +flag")
                .containsPattern("cache-size +2GiB +variable")
                .containsPattern("drain-timeout +9s +file");
    }

    @Test
    void aFileThatHoldsNoTicketFailsWithACodeAndWithoutAStackTrace(@TempDir Path dir) throws IOException {
        for (String text : List.of("", "{}", "null", "[1]", "not json")) {
            Path file = Files.writeString(dir.resolve("ticket"), text);

            Outcome outcome = run(Map.of(), "checkpoint", "--resume", file.toString(), "--json");

            assertThat(outcome.exit()).isEqualTo(Exit.FAILED);
            assertThat(outcome.err()).startsWith("{\"code\":\"bad_ticket\"").hasLineCount(1);
        }
    }

    @Test
    void completionKnowsNestedCommandsAndSettings() {
        assertThat(run(Map.of(), "completion").out()).contains("widen-column", "--base-only", "--cache-size");
    }

    private static Stream<CommandLine> withSubcommands(CommandLine command) {
        return Stream.concat(
                Stream.of(command), command.getSubcommands().values().stream().flatMap(CliTest::withSubcommands));
    }

    private static Outcome run(Map<String, String> variables, String... arguments) {
        var out = new ByteArrayOutputStream();
        var err = new ByteArrayOutputStream();
        var terminal = new Terminal(
                InputStream.nullInputStream(),
                out,
                err,
                variables,
                Clock.systemUTC(),
                new Terminal.Watched(false, false));
        return new Outcome(Cli.run(terminal, arguments), out.toString(UTF_8), err.toString(UTF_8));
    }
}
