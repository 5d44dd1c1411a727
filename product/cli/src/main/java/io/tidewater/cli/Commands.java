package io.tidewater.cli;

import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_COMMAND_LIST;
import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING;
import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_DESCRIPTION;
import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_FOOTER;
import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_HEADER;
import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_OPTION_LIST;
import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_PARAMETER_LIST;
import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_SYNOPSIS;
import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_SYNOPSIS_HEADING;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.cli.backup.BackupCommand;
import io.tidewater.cli.backup.RestoreCommand;
import io.tidewater.cli.bench.BenchCommand;
import io.tidewater.cli.bench.DemoCommand;
import io.tidewater.cli.catalog.CatalogCommand;
import io.tidewater.cli.checkpoint.CheckpointCommand;
import io.tidewater.cli.checkpoint.CompactCommand;
import io.tidewater.cli.checkpoint.SealCommand;
import io.tidewater.cli.command.Group;
import io.tidewater.cli.operate.AcceptLossCommand;
import io.tidewater.cli.operate.BucketCommand;
import io.tidewater.cli.operate.ManifestCommand;
import io.tidewater.cli.operate.ShardCommand;
import io.tidewater.cli.operate.StatusCommand;
import io.tidewater.cli.operate.TopCommand;
import io.tidewater.cli.operate.UsageCommand;
import io.tidewater.cli.operate.VerifyCommand;
import io.tidewater.cli.rows.AppendCommand;
import io.tidewater.cli.rows.DeleteCommand;
import io.tidewater.cli.rows.GetCommand;
import io.tidewater.cli.rows.JobCommand;
import io.tidewater.cli.rows.ScanCommand;
import io.tidewater.cli.rows.StreamCommand;
import io.tidewater.cli.rows.TransactionCommand;
import io.tidewater.cli.serve.BlobCommand;
import io.tidewater.cli.serve.DevCommand;
import io.tidewater.cli.serve.NodeCommand;
import io.tidewater.cli.serve.SettingsCommand;
import io.tidewater.cli.table.NamespaceCommand;
import io.tidewater.cli.table.TableCommand;
import io.tidewater.server.settings.Kind;
import io.tidewater.server.settings.Spelling;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The tree of commands, and the layout of their help: a header is the purpose, and a footer holds examples. */
@Command(
        name = "tidewater",
        header = "A table store: appends land in a log on object storage, and are merged into Apache Iceberg.",
        footer = {
            "tidewater dev",
            "tidewater table create web.clicks --columns 'id long not null, url string, at timestamptz'",
            "echo '{\"id\": 1, \"url\": \"/home\"}' | tidewater append web.clicks - --format jsonl",
            "tidewater checkpoint web.clicks",
            "tidewater scan web.clicks"
        })
final class Commands implements Group {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean version;

    private Commands() {}

    @Override
    public List<Class<?>> members() {
        return List.of(
                DemoCommand.class,
                DevCommand.class,
                TableCommand.class,
                NamespaceCommand.class,
                AppendCommand.class,
                ScanCommand.class,
                GetCommand.class,
                CheckpointCommand.class,
                StatusCommand.class,
                TopCommand.class,
                UsageCommand.class,
                StreamCommand.class,
                TransactionCommand.class,
                JobCommand.class,
                DeleteCommand.class,
                SealCommand.class,
                CompactCommand.class,
                ManifestCommand.class,
                ShardCommand.class,
                BucketCommand.class,
                CatalogCommand.class,
                BackupCommand.class,
                RestoreCommand.class,
                VerifyCommand.class,
                AcceptLossCommand.class,
                NodeCommand.class,
                BlobCommand.class,
                SettingsCommand.class,
                BenchCommand.class,
                CompletionCommand.class);
    }

    static CommandLine parserFor(String... arguments) {
        var parser = new CommandLine(new Commands());
        addMembers(parser, List.of(arguments));
        parser.registerConverter(TableName.class, Commands::parseTable)
                .registerConverter(Duration.class, Commands::parseDuration)
                .registerConverter(Path.class, Commands::parsePath)
                .registerConverter(Charset.class, Commands::parseEncoding)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(100)
                .setUsageHelpLongOptionsMaxWidth(28);
        layOutHelp(parser);
        return parser;
    }

    /** An unset variable gives an empty word, which Java takes for the working folder. */
    private static Path parsePath(String text) {
        if (text.isEmpty()) {
            throw new TypeConversionException("the path is empty. For the working folder, write .");
        }
        return Path.of(text);
    }

    /** The flag or subcommand that a mistyped word was meant to be. */
    static Optional<String> nearest(String word, CommandLine command) {
        return word.startsWith("-")
                ? Spelling.nearest(
                        word.replaceFirst("=.*", ""),
                        command.getCommandSpec().optionsMap().keySet())
                : Spelling.nearest(word, command.getSubcommands().keySet());
    }

    /** Adds only the member that the first word names, if it names one, because building a command takes time. */
    private static void addMembers(CommandLine command, List<String> words) {
        if (!(command.getCommand() instanceof Group group)) {
            return;
        }
        List<Class<?>> named = group.members().stream()
                .filter(member ->
                        words.indexOf(member.getAnnotation(Command.class).name()) == 0)
                .toList();
        for (Class<?> member : named.isEmpty() ? group.members() : named) {
            var subcommand = new CommandLine(member);
            command.addSubcommand(subcommand);
            addMembers(subcommand, named.isEmpty() ? List.of() : words.subList(1, words.size()));
        }
    }

    private static void layOutHelp(CommandLine command) {
        command.getCommandSpec()
                .usageMessage()
                .sortOptions(false)
                .abbreviateSynopsis(true)
                .synopsisHeading("%nUsage: ")
                .commandListHeading("%nCommands:%n");
        command.setHelpSectionKeys(List.of(
                SECTION_KEY_HEADER,
                SECTION_KEY_DESCRIPTION,
                SECTION_KEY_FOOTER,
                SECTION_KEY_SYNOPSIS_HEADING,
                SECTION_KEY_SYNOPSIS,
                SECTION_KEY_PARAMETER_LIST,
                SECTION_KEY_OPTION_LIST,
                SECTION_KEY_COMMAND_LIST_HEADING,
                SECTION_KEY_COMMAND_LIST));
        // The stock footer wraps long lines, and a wrapped example does not run as pasted.
        command.getHelpSectionMap()
                .put(
                        SECTION_KEY_FOOTER,
                        help -> Arrays.stream(help.commandSpec().usageMessage().footer())
                                .map(example -> "  " + example + "\n")
                                .collect(Collectors.joining("", "\nExamples:\n", "")));
        command.getSubcommands().values().forEach(Commands::layOutHelp);
    }

    private static TableName parseTable(String text) {
        try {
            return TableName.parse(text);
        } catch (TidewaterException e) {
            throw new TypeConversionException(e.getMessage());
        }
    }

    private static Charset parseEncoding(String text) {
        try {
            return Charset.forName(text);
        } catch (IllegalArgumentException _) {
            throw new TypeConversionException("write a name such as windows-1252, ISO-8859-1 or Shift_JIS");
        }
    }

    private static Duration parseDuration(String text) {
        Kind<Duration> kind = Kind.DURATION;
        try {
            return kind.parser().apply(text);
        } catch (IllegalArgumentException | ArithmeticException _) {
            throw new TypeConversionException("write " + kind.expected());
        }
    }
}
