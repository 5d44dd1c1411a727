package io.tidewater.cli.table;

import io.tidewater.api.table.Retention;
import io.tidewater.api.text.Words;
import io.tidewater.server.settings.Kind;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A retention as it is typed, and as it is told. */
final class RetentionFlags {
    static final String UNITS = "in d for days, h for hours, m for minutes or s for seconds, such as 180d";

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
        return new Retention.ByName(
                column,
                millisIn(keep)
                        .orElseThrow(() -> new ParameterException(command.commandLine(), "write --keep " + UNITS)));
    }

    /** Elsewhere 6M is six minutes. Here it would erase the rows of someone who meant months. */
    static Optional<Long> millisIn(String duration) {
        return duration.matches("\\d{1,9} ?[smhdSHD]")
                ? Optional.of(Kind.DURATION.parser().apply(duration).toMillis())
                : Optional.empty();
    }

    static String textOf(Retention.@Nullable ByName retention) {
        return retention == null ? "-" : inWords(retention.keepMillis()) + " by " + retention.column();
    }

    static String inWords(long millis) {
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
