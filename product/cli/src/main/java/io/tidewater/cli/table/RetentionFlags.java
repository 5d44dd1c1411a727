package io.tidewater.cli.table;

import io.tidewater.api.table.Retention;
import io.tidewater.api.text.Words;
import io.tidewater.server.settings.Kind;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A retention as it is typed, and as it is told. */
final class RetentionFlags {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(names = "--column", paramLabel = "NAME", description = "A column of dates or timestamps.")
    private @Nullable String column;

    @Option(
            names = "--keep",
            paramLabel = "DURATION",
            description = "How long after that time a row is kept, such as 30d or 12h.")
    private @Nullable String keep;

    @Option(names = "--off", description = "Keep rows for ever.")
    private boolean off;

    /** Nothing for {@code --off}. */
    Retention.@Nullable ByName retention() {
        if (off && column == null && keep == null) {
            return null;
        }
        if (off || column == null || keep == null) {
            throw new ParameterException(command.commandLine(), "give --column and --keep, or else --off");
        }
        // Elsewhere 6M is six minutes. Here it would erase the rows of someone who meant months.
        if (!keep.matches("\\d{1,9} ?[smhdSHD]")) {
            throw new ParameterException(
                    command.commandLine(),
                    "write --keep in d for days, h for hours, m for minutes or s for seconds, such as 180d");
        }
        return new Retention.ByName(column, Kind.DURATION.parser().apply(keep).toMillis());
    }

    static String textOf(Retention.@Nullable ByName retention) {
        return retention == null ? "-" : inWords(retention.keepMillis()) + " by " + retention.column();
    }

    private static String inWords(long millis) {
        ChronoUnit unit = Stream.of(ChronoUnit.DAYS, ChronoUnit.HOURS, ChronoUnit.MINUTES, ChronoUnit.SECONDS)
                .filter(each -> millis % each.getDuration().toMillis() == 0)
                .findFirst()
                .orElse(null);
        return unit == null
                ? millis + " ms"
                : Words.counted(
                        millis / unit.getDuration().toMillis(),
                        unit.name().toLowerCase(Locale.ROOT).replaceFirst("s$", ""));
    }
}
